# A log repair spread a diverged ledger

**Found by** an independent model that tested the storage. After a reboot, one node replayed its log with a wrong build of a private contract,
and another had a flipped bit in its log. A request that had been `COMMITTED` became `REJECTED` on all three nodes.

**Cause.** Since [an earlier fix](bug-log-repair-trims-the-last-intact-entries.md), a node does not vote while it copies a ledger to repair
its log. To avoid a deadlock, a source without a leader served its ledger without a comparison. In the next comparison, the source and its
copy outvoted the correct node.

**Fix.** That exception is removed. We rejected a comparison between the sources without a leader, which needs new messages, and a mark on
unverified copies, which needs a new stored format. A later attempt with that mark
[let a wrong ledger answer](bug-log-repair-lets-a-wrong-ledger-answer.md).

**Cost.** If the others cannot elect a leader without the repairing node, the company waits, and deletes nothing. For three nodes, that
lasts until the third starts, or, after a reboot, until an operator vouches for the two intact ones. Release 0.2.0 did not wait there,
because it trimmed the damaged log at once. `TestLogRepairObtainsALedgerCopyIfTheElectionNeedsItsVote` is expected to fail.

**Test.** `TestStateIsOfferedForALogRepairOnlyAfterAComparison` replaces a test that required the exception.
