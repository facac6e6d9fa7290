# One missing state file made an archive unusable, although the chains determined its rows

**Found by** the model that checked the argument for this limit, which covered only request ids.

**Symptom.** Every restore failed if all base backups shared a state file, and it had neither an intact copy nor enough parity. An archive of 0.4.0 has no duplicates.

**Cause.** Only a node, and a restore from a discarded ledger, rebuilt lost rows.

**Fix.** If no base backup is whole, the restore runs that rebuild on the newest one. It accepts no loss, so the log then applies as on the nodes.

A reviewer saw that it had no source for the entries before a company's snapshot, where `verify` then panicked. It reads them from the archive or from other companies
(`TestLostStateFilesAreComputedFromTheEntriesBeforeTheCompanysSnapshot`).

**Cost.** It executes the chains from their start, and downloads the base backups again.

**Still open.** [A file of request ids that no journal has](../limits-without-a-fix.md).

**Tests.** `TestRestoreComputesAStateFileThatEveryBaseBackupLacks`, `TestArchiveWithoutDuplicatesSurvivesAMissingSharedFile`.
