# A full archive was not pruned while the leader had a gap to fill

**Found by:** an independent model that read the fixes of backups.

**Symptom:** The backup stayed behind for good, although expired objects filled the store.

**Cause:** The failed upload counted as a failed listing, after which a leader does no maintenance.

**Fix:** The leader goes on from the start of the gap. It may then upload later entries a second time.

**Test:** `TestLeaderPrunesAFullArchiveThatRefusesTheEntriesOfAGap`.
