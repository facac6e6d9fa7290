# A log repair let a wrong ledger answer

**Found by** an independent model that tested the change described below. That change was never released.

**Symptom.** One node of three replayed its log with a wrong build of a contract. The second had a correct ledger and a damaged log entry, and
the third was down. A linearizable read then reported a committed request as rejected.

**Cause.** To end [the wait for an election](bug-log-repair-spreads-a-diverged-ledger.md), we had let a log repair take an uncompared copy
after 10 s without a leader, relying on [the mark on copies](bug-copied-ledger-outvotes-a-correct-one.md). The mark keeps a copy from outvoting
a third ledger. But the copy replaced the only running ledger that could have opposed its source, which then passed unopposed.

**Fix.** That change is undone. We rejected a copy that votes but lets nobody answer: it needs a second stored mark, which the source must
obey too, and clients would still wait for a node that is down.

**Cost.** The company waits again, until the third node starts or, after a reboot, until an operator vouches for the two intact nodes.
`TestLogRepairObtainsALedgerCopyIfTheElectionNeedsItsVote` is expected to fail.

**Tests.** `TestLogRepairCopiesNoLedgerBeforeAComparison` runs real processes, and replaces a test that required the uncompared copy.
`TestStateIsOfferedForALogRepairOnlyAfterAComparison` covers every request for a snapshot again.
