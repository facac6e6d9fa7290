# A site from before a restore could expire the restored company's backups

**Found by:** an independent model that tested the operator's tools, as a lead.

**Symptom:** If the old site ran on while the restored company was idle for the retention, it deleted that timeline.

**Cause:** Any timeline of the same ledger expired once it had ended before the retention.

**Fix:** A timeline never expires one that a restore has put in its place.

**Test:** `TestSiteFromBeforeARestoreNeverExpiresIt`.
