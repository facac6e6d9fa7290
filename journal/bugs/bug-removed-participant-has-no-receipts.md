# A participant that was behind at its removal had no receipts

**Found by** an independent model that tested the participants.

**Symptom.** It fetched the entries up to its removal, but a receipt of one was `UNAVAILABLE` for good.

**Cause.** Voters keep only their last certificate, and serve it no later entry. So no certificate was for a slot that it had.

**Fix.** Its agent fetches the range proof of its last entry under that later certificate, and stores both as a write in the company log. The proof holds the hashes of
the later entries, so every node can extend its own inclusion proofs, also once the voters are gone. Nodes of 0.4.0 keep the write and ignore it.

A history's receipt uses that proof too. If no state from before the removal has the container's last entry, any removed company now gets `FAILED_PRECONDITION` instead of the advice to wait,
which an independent model that tested this fix had found.

**Rejected.** The voters could sign the removal's slot again, but only while n - f of them still have that epoch's keys.

**The audit** still counted those entries as uncertified, because it read only the certificates of applied slots. Its summary now ends with the proof, which it checks against the chain that it has replayed
(`audit.TestRemovalProofCertifiesOnlyThePrefixOfASignedChain`). The command line of 0.4.0 refuses such a summary.

**Tests.** `operations.TestParticipantThatWasBehindAtItsRemovalGetsReceipts`, `simulation.TestRoleChangeSeeds` and `chain.TestExtendedProofEqualsThatOfTheWholeChain`.
