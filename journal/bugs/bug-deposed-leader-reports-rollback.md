# A deposed leader exited with a false report of a rollback

**Found by:** an independent model that tested the check for rollbacks, as a lead.

**Symptom:** After a restart of its company, a leader was paused before it had heard a quorum. Its successor sent batches. When the old
leader resumed, it exited and told the operator to restore the company.

**Cause:** Its agent still ran, got one of the successor's batches from another company, and found it missing from its own log.

**Fix:** The node stops only after a read index has confirmed that its term has not ended. The agent signs nothing meanwhile.

**Test:** `TestDeposedLeaderTakesNoBatchOfItsSuccessorForARollback`, which failed in 8 of 9 runs without the fix.
