# A restore that was never started blocked `backup create`

**Found by:** a model that read the fix for backups of an unrestored site.

**Symptom:** After a restore as a drill, every `backup create` with that configuration refused the running company as "of generation 1".

**Cause:** The generation in the configuration's data directory counted as the company's, although no node had run there.

**Fix:** A restore leaves `log/restore-unstarted`, which the node deletes at its first start. Until then the directory has no write, and is ignored.

**Test:** `TestRestoreThatHasNeverStartedBlocksNoBackup`.
