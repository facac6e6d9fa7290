# A segment without its header, index or file stopped every copy of the ledger

**Found by:** an independent model that tested backups.

**Symptom:** After one bad sector at the start of a sealed segment on every node, each `backup create` failed, and no node could be added. After
`restore --accept-lost-segments` without an archive, the other nodes never copied the ledger, so the company committed nothing.

**Cause:** A copy accepted a damaged segment only with an intact header and index, and a missing one only with an archive.

**Fix:** If the snapshot's source itself answers with damage, the copy stores the file with the most intact blocks as it is, or none. Reads check the
index and each block, and a later repair checks the root. An outage of the source's archive is no such answer. A backup lists the file as
damaged, or counts the segment under `lost_segment_count`.

An independent model that tested this fix found two regressions. A repeated `create` replaced a backup that held the last copy of some of the segment's entries. It now
fails if the new file lacks any entry of the previous backup, also one in its manifest. Merging is no option there, because without the root nothing proves that both
files are of one history. And scripts of 0.4.0 check only `damaged_segment_digests`, which now has an element for lost segments too.

**Test:** `TestBackupIsNotReplacedByOneThatLacksItsEntries`,
`TestCopyKeepsWhatRemainsOfASegmentThatEveryNodeHasLost`, `TestCopyOmitsNoSegmentThatItsSourceOnlyCannotReach`,
`TestRestoreRepairsTheSharedChainAndItsNodesCopyALedgerWithoutASegment`.
