# An import that failed while it wrote its records left them pending

Found by a model that read the import's code. Later rows about those moves waited for corrections that were never sent.

**Cause.** The rollback ran only after a failure of the shared transactions or of the results.

**Fix.** It runs after any failure of a round, for the records that the round is known to have written.

**Test.** `TestInterruptedIntentsAreRolledBack`.
