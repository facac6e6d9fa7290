# A node with a wrong shared state copied it again from a peer

**Found by** the test suite on a busy machine.

**Symptom.** Two of three nodes had the same wrong row. Both rebuilt their ledgers, and both failed the audit afterwards.

**Cause.** A node discarded its ledger once any peer was intact, but copied from the first peer that answered. That peer had not noticed its own error yet.

**Fix.** The node copies only from the peers that report an intact state at the certified point.
If none can tell, as after their restart, or if the process itself restarts before the copy, it still uses any peer.

**Test.** `TestParticipantWithADifferentSharedStateRepairsItself`. It is a race: with ten processes of eight runs each on four cores,
nine processes failed before the fix, and none after it.
