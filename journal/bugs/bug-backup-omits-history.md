# A backup omitted the shared entries from before the company's snapshot

**Found by:** an independent model that tested the operator's tools, in two cases.

**Symptom:** After a restore, those entries were unreadable for good if every voter had joined from a snapshot, or if the
company had been removed. Neither `backup create` nor `backup verify` had warned.

**Cause:** A restore relied on a new backfill from another company. The archive held the sealed segments of `history/`,
but not its catalog, mark and active segment.

**Fix:** `backup create` keeps a `history/` of its own, which it fills from the company's nodes. `verify` checks it, and a
restore installs it, or the one beside a surviving ledger. A node with the whole history also stores the remaining files
as one archive object, from which any node without a history starts. Putting them in each base backup was rejected: they
never change, and 0.4.0 could not read that format.

**Cost and limits:** Without an archive, a backup directory grows by the whole history. A backup that is taken before the
nodes have fetched it succeeds, and reports it as incomplete. The backup's lag does not cover that object.

**Test:** `TestBackupHoldsTheEntriesBeforeTheCompanysSnapshot`, `TestHistoryReturnsFromTheArchiveWithoutAnySource`,
`TestUpdateCompletesAndRepairsACopyOfTheHistory`.
