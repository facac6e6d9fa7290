# `backup create` dropped a segment that the archive had lost

**Found by:** an independent model that tested backups.

**Symptom:** The command said "holds every write", but the backup, which had been intact, could no longer be restored without a loss.

**Cause:** It looked up only the last archived segment, and took that as proof of all earlier ones.

**Fix:** It looks up each one, and reads the archive's copy before it drops its own. It keeps or fetches a segment that the archive has lost, and otherwise
counts it and says so. In an outage of the archive, it keeps its files.

An independent model that tested this fix found that a corrupt first chunk of the object made each run fail with a transfer error. The archive's own answer now
counts as the report of the loss, and its readable rest as a copy (`TestBackupKeepsWhatRemainsOfACorruptArchivedSegment`).

That model also showed that a run in an outage drops the start of an archived segment, which the previous backup had as its active one. The run kept only
complete files. It now fetches such a segment from the nodes, and fails only if none supplies it (`TestBackupInAnArchiveOutageDropsNoEntryOfThePreviousOne`).
Keeping the part would not suffice, because a sealed segment cannot be read without its index.

**Cost:** One lookup for each archived segment in each run, and a second download of each segment that the backup drops.
After that failure, backups need another directory until the archive is reachable.

**Test:** `TestBackupKeepsOrCountsASegmentThatTheArchiveHasLost`.
