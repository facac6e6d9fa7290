# Two reports replaced each other 32 times

Found by an independent model that tested the importer. A carrier's copies of a gate-in and a load alternated as requests until its allowance was used up.

**Cause.** The check for an earlier open request skipped a load of a company that does not hold the container, although that is a request too.

**Fix.** The check includes the loads for which the company is the operator.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
