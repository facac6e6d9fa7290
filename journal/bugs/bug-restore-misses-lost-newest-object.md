# A restore did not notice that the newest object was missing

**Found by:** an independent model that tested backups.

**Symptom:** Without the newest log object, or without the base backup of an idle company after a gap, a restore exited with 0 and lacked writes.

**Cause:** Only a later object showed the loss of an earlier one.

**Fix:** After each upload that extends the archive, the node stores an *end marker*, a log object without entries. One that no base backup leads to
counts like any unreachable object, so the restore fails and names its `--until`. The hourly check deletes all but the last of its own timeline.
One marker that is overwritten would save those deletions, but a deposed leader could move it back, and a copy of a live archive could hold a
marker that is newer than its log. Markers have their own goroutine, so they add nothing to the lag.

**Cost and limits:** One more PUT and DELETE for each log object. An archive of 0.4.0 has no markers, and nothing shows the loss of both the object and
its marker (`TestRestoreNoticesThatTheWholeArchiveWasRolledBack`, expected to fail).

**Test:** `TestRestoreNoticesThatTheNewestLogObjectIsMissing`, `TestRestoreNoticesThatTheBaseBackupAfterAGapIsMissing`. `TestLossOfAnyObjectShortensNoRestoreSilently`
and the seeded fault test no longer spare the newest objects.
