# A log repair spread a diverged ledger

**Found by** an independent model that tested the storage. After a reboot, one node replayed its log with a wrong build of a private contract,
and another had a flipped bit in its log. A request that had been `COMMITTED` became `REJECTED` on all three nodes.

**Cause.** Since [an earlier fix](bug-log-repair-trims-the-last-intact-entries.md), a node does not vote while it copies a ledger to repair
its log. To avoid a deadlock, a source without a leader served its ledger without a comparison. In the next comparison, the source and its
copy outvoted the correct node.

**Fix.** That exception is removed. We rejected a comparison between the sources without a leader, which needs new messages, and a mark on
unverified copies, which needs a new stored format.

**Cost.** If the others could not elect a leader without the repairing node, the company waited. We
[added the mark later](bug-log-repair-waits-for-its-own-vote.md), which ended that wait.

**Test.** `TestStateIsOfferedForALogRepairOnlyAfterAComparison` replaces a test that required the exception.
