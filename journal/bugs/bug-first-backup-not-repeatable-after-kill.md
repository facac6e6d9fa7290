# A killed first backup made its directory unusable

**Found by:** an independent model that reviewed the code.

**Symptom:** Each later run failed with "is not a backup directory".

**Cause:** The temporary file of `backup.json` counted as a foreign file.

**Fix:** A directory with only that file counts as empty.

**Test:** `TestTemporaryFileOfAFirstBackupIsNoForeignFile`.
