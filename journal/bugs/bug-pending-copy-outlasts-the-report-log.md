# A copy that stayed pending beyond the report log moved its container again

**Found by** an independent model that tested the custody fixes.

**Symptom.** A live copy that committed 16.7 million entries after its original passed, after a round of three companies.

**Cause.** A record that the [ring of pages](../report-log.md) had replaced counted as no record.

**Fix.** Under rule version 5 it counts as a report of any parties up to its second, also when the container's reports move into their row.
That rejects only a report whose node had not read that transfer, which `Operation.HolderIndex` shows. A record no longer links to one that
is over 20 minutes older, so an idle container's new transfers never meet a replaced one.

**Cost.** A true transfer in such a second is `stale_event` once, and commits when it is sent again.

**Tests.** `TestCopyThatStaysPendingBeyondTheReportLogMovesNothing`, which is expected to fail under rule version 4, and
`TestLostReportRejectsOnlyItsPossibleCopies`.
