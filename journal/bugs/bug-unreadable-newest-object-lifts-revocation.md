# An unreadable newest object silently gave an older list of removed nodes

**Found by:** a model that read the fix for withheld objects.

**Symptom:** If the only log object after a removal was corrupt or withheld, a restore from a directory or with `--until` lacked that removal, and said nothing.
The node was then accepted if `peers` still listed it.

**Cause:** The list came from the last intact object, and only the newest one held the removal.

**Fix:** The [end marker](bug-restore-misses-lost-newest-object.md) is a second copy of the list. If both are unreadable, or the archive is of 0.4.0, the restore
warns. Failing instead would block the `--until` that its own error advises.

**Test:** `TestRemovalInAnUnreadableNewestObjectIsKeptOrReported`.
