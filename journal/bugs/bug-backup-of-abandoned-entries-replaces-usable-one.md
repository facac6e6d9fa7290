# A scheduled backup replaced the only one from which a company could rejoin

**Found by:** a model, while examining the return of a company after an offline recovery.

**Symptom:** A company that holds abandoned entries needs a backup from before them. It keeps running, so the next `backup create`
into the usual directory replaced that backup with one that holds the entries.

**Cause:** The command did not know of the abandonment.

**Fix:** The nodes report it with their revocations, and `backup.json` records it. The command refuses to replace a backup that lacks
the record, and asks for another directory. Earlier executables ignore both fields. A company that has not learned of the recovery
yet cannot refuse.

**Test:** `TestBackupOfAbandonedEntriesReplacesNoEarlierBackup`.
