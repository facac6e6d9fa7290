# A copy moved its container again if all later moves were dated hours before it

**Found by** an independent model that tested the custody fixes.

**Symptom.** After corrections had dated the rest of a round days before a transfer, the copy of that transfer's report committed.

**Cause.** The node searched the history only for a report within 3 hours of the row's latest time, because reading the last entry for every
past handoff would fail while the archive is down.

**Fix.** The node searches for every past transfer, under each rule version. It reads no archived entry if the oldest local one committed
over 10 minutes before the report's time, since no earlier entry can then have that time. A ledger that began under rule version 1 keeps the
3 hours, because those entries can have any event time.

**Cost.** Each past transfer reads a local entry. One that is dated before the node's oldest local entry also needs the archive.

**Tests.** `TestCopyMovesNothingIfAllLaterMovesAreDatedHoursBeforeIt`, `TestNewReportReadsNoArchivedEntry`.
