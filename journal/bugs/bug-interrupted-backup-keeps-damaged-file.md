# After an interrupted run, a backup kept a damaged file

**Found by:** an independent model that tested the operator's tools.

**Symptom:** `backup create` reported success, but the backup could not be restored.

**Cause:** The interrupted run left links to the old files in `incoming/`, which the next run accepted by their headers
and names.

**Fix:** A copy checks those files as it does the current ones, and replaces the damaged ones.

**Test:** `TestDamagedFilesOfAnInterruptedCopyAreReplaced`.
