# The audit of a backup ignored its history

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** `backup verify --audit` failed if no other company supplied the entries before the snapshot, although the
backup had them.

**Cause:** The audit was given only the other companies as its source.

**Fix:** It reads the backup's copy if that is complete.

**Test:** `TestBackupHoldsTheEntriesBeforeTheCompanysSnapshot`.
