# A corrupt log object was reported as a branch

**Found by:** an independent model that tested backups.

**Symptom:** A restore that did not need the object refused, and `backup list` showed a stale timeline.

**Cause:** A base backup within the object had no successor, and so ended a timeline. A timeline also kept only one of
two objects with the same entries.

**Fix:** Such a base backup is a prefix of the timeline whose lineages contain it. Linking it without proof was
rejected, because that can hide a real branch. The replay uses any intact object.

**Test:** `TestCorruptLogObjectAroundABaseBackupIsNoBranch`, `TestRestoreUsesTheDuplicateOfACorruptLogObject`.
