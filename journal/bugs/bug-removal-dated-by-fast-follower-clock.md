# One follower's fast clock dated a removal

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** A leader that had restarted removed a dead node while the other follower's clock was 100 days ahead. The name was then refused until that time.
Release 0.4.0 did not have this bug.

**Cause.** The leader knew two clocks, and the median took the later one.

**Fix.** Of two middle clocks, the one nearer to the leader's counts, so only a majority of the known clocks overrules the leader.

**Cost.** With two known clocks, a wrong leader dates the removal again, as in 0.4.0, [unless it has heard the node](bug-removal-dated-by-one-of-two-clocks.md).

**Test.** `companylog.TestRemovalIsNotDatedByTheFastClockOfTheOnlyFollowerThatHasReported`.
