# A node that had missed the upgrade confirmed a departure under a hold

**Found by** an independent model that tested the custody fixes.

**Symptom.** A partitioned company confirmed a new time for an accepted request, after the others had upgraded to rule version 3 and customs had placed a hold.
The confirmation committed after the partition, and the gate-out became the current move.

**Cause.** The node decided by its outdated rule version that the confirmation needed no [presence bit 20](bug-version2-proposal-restores-departure.md).

**Fix.** A confirmation waits for the present state under rule version 2 too, and is then prepared for the present version. No outcome of the contract changes.

**Cost.** That wait. A confirmation [still lacks the bit](bug-version2-confirmation-bypasses-hold.md) if its node prepared it before the upgrade, or still knew only rule version 1.

**Test.** `TestHoldCoversAConfirmationOfANodeThatMissedTheUpgrade`.
