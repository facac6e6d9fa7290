# A restore under a slow clock readmitted a removed node

**Found by:** an independent model that tested clocks.

**Symptom:** The node copied the ledger with its old certificate.

**Cause:** That certificate seemed to be from after the restore.

**Fix:** If the clock is behind the node's certificate or the backup, no certificate counts as later, and every
non-member needs `node add`. A lower bound alone would admit a node that was added after the others.

**Cost and limits:** Without an archive, a clock that is slow by less than the age of the backup was not noticed,
so [another rule](bug-unnoticed-slow-clock-readmits-removed-node.md) has replaced this one.

**Test:** `TestRestoreUnderASlowClockRevokesEveryExistingCertificate`.
