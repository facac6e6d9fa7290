# A node with a wrong shared state copied it again from a peer

**Found by** the test suite on a busy machine.

**Symptom.** Two of three nodes had the same wrong row. Both rebuilt their ledgers, and both failed the audit afterwards.

**Cause.** A node discarded its ledger once any peer was intact, but copied from the first peer that answered. That peer had not noticed its own error yet.

**Fix.** The node copies only from the peers that report an intact state at the certified point. It stores that point, and the peers that were intact,
in the discarded ledger. If no peer can tell any more, as after their restart, it copies from those. A first fix kept the point in memory, and
used any peer then.

**Cost.** If those peers are gone too, the node waits for the next state commitment. Its status says so.

**Tests.** `TestRepairOfADifferentSharedStateCopiesNoWrongPeerAfterARestart`. `TestParticipantWithADifferentSharedStateRepairsItself` shows the race.
