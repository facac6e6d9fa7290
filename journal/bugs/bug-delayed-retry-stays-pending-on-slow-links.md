# A large request that was retried every 20 s stayed pending on slow links

**Found by** an independent model that tested the last fixes.

**How it showed.** With 150 kB/s between a company's nodes, a put of 1 MB with a timeout of 10 s was still `PENDING` after 150 s in two runs of eight.

**Causes.** A retry was answered only when its copy had reached the leader and come back in the log, which took 14 s, even if the first attempt
had committed. And the doubled message timeout returned to 5 s between the attempts, so each could depose the leader again.

**Fix.** The doubled timeout is kept for five times its length, unless the next slow message is from the only node that has timed out.

**Undone.** A node also looked up the id of a large request beside sending it, and answered an applied one at once. An independent model that tested
this found that the copies were still replicated, but no longer counted toward the limit of unanswered writes. One client's retries then made half of
another's small writes fail. That was worse, so a retry still waits for its copy.

**Cost.** If two different leaders have nearly dead links within 50 s, the second is replaced after 10 s.
A retry that comes later [still meets the first timeout](../limits-without-a-fix.md).

**Tests.** `TestDelayedRetryCommitsOnSlowLinks`. `TestLargeRetryOfAnAppliedRequestDoesNotWaitForTheLog` is expected to fail.
