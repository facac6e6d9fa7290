# `backup create` dropped a segment that the archive had lost

**Found by:** an independent model that tested backups.

**Symptom:** The command said "holds every write", but the backup, which had been intact, could no longer be restored without a loss.

**Cause:** It looked up only the last archived segment, and took that as proof of all earlier ones.

**Fix:** It looks up each one, and reads the archive's copy before it drops its own. It keeps or fetches a segment that the archive has lost, and otherwise
counts it and says so. In an outage of the archive, it keeps its files.

An independent model that tested this fix found that a corrupt first chunk of the object made each run fail with a transfer error. The archive's own answer now
counts as the report of the loss, and its readable rest as a copy (`TestBackupKeepsWhatRemainsOfACorruptArchivedSegment`).

That model also showed that a run in an outage drops the start of an archived segment, which the previous backup had as its active one. We left that: a backup omits archived
segments by design, the nodes have read the object back, and failing instead would stop the backups for the whole outage.

**Cost:** One lookup for each archived segment in each run, and a second download of each segment that the backup drops.

**Test:** `TestBackupKeepsOrCountsASegmentThatTheArchiveHasLost`.
