# The status showed no lag although nothing could be restored

**Found by:** an independent model that tested backups.

**Symptom:** After the prefix was deleted or the volume replaced, the lag stayed 0 for up to an hour. A missing segment
was never noticed.

**Cause:** Only the hourly check looked, and only at the files of the base backup.

**Fix:** The check, the status and pruning share one list, with the sealed segments. The leader looks up a sample of it
every 5 s and after an outage. The check reads a sample too, and uploads or reports missing segments.

**Cost and limits:** Up to 9 HEAD requests every 5 s, also while idle, and up to about 64 MiB of reads an hour. A single
lost object in a large archive can still take an hour to notice, and a corrupt one longer.

**Test:** `TestLeaderNoticesDeletedObjectsBetweenTwoChecks`, `TestCheckReplacesAMissingSegmentOrReportsIt`.
