# backup verify could read a backup that was being replaced

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A verification or a restore beside a running `backup create` could fail on an intact backup.

**Cause:** Nothing kept the copy of `current` apart from its replacement.

**Fix:** Both take a lock on the directory for that time, and wait for each other. The download of a backup does not
hold it.

**Test:** `TestVerificationWaitsWhileABackupIsReplaced`.
