# A returning node with a diverged log moved only its ledger aside, and exited

**Found by** an independent model that tested the company log.

**Symptom.** In one return of three, the node moved its ledger to `diverged-1` and then exited for its log. The next start moved that to `diverged-2`,
and `backup writes` could use neither alone.

**Cause.** With a trimmed log, only the leader sees the conflict, and reports it in its next heartbeat. The node's first read index arrived earlier, and
was below its applied index.

**Fix.** A follower judges its state only once a leader has accepted a heartbeat reply of that process.

**Test.** `companylog.TestReturningNodeWithATrimmedConflictingLogBlamesItsLog`.
