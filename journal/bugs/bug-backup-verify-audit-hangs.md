# backup verify --audit never returned for some backups

**Found by:** an independent model that tested the operator's tools.

**Symptom:** The command blocked without output for a backup that was taken under shared load.

**Cause:** The backup held a woven block that was not executed yet. The audit waited for the shared lane, which nothing
runs in a verification.

**Fix:** The verification executes those blocks in its temporary copy first.

**Test:** `TestAuditOfABackupExecutesItsWovenBlocks`.
