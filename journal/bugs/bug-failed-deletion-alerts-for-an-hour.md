# One failed deletion kept the backup failing for an hour

**Found by** an independent model that tested backups.

**Symptom.** `nerova_backup_failing` stayed at 1 after the store had recovered, long enough for its alert.

**Cause.** Only the hourly check pruned again.

**Fix.** A failed pruning is repeated after 5 s, and that interval doubles up to the hour.

**Test.** `TestFailedDeletionIsRepeatedBeforeTheNextCheck`.
