# The site of an earlier restore expired a later one

**Found by:** an independent model that read the fixes of backups.

**Symptom:** If the site of a superseded restore went on running, it deleted the backups of a later restore of the same
generation, a retention after their last write.

**Cause:** Between two restores, only a higher generation protected a timeline.

**Fix:** A later time of the restore protects it too. An abandoned restore under a fast clock is therefore never
expired.

**Test:** `TestSiteOfAnEarlierRestoreNeverExpiresALaterOneOfItsGeneration`.
