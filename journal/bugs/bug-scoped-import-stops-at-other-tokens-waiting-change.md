# Another credential's waiting change failed a scoped import

Found by an independent model that tested an earlier fix of the importer.
All rows of a scoped token failed with "permission denied".

**Cause.** The `PENDING` record of a correction copied the waiting report's scope, and a scoped token may not write a wider one.

**Fix.** No import sends a record's correction any more, so the field and its check are removed.

**Test.** `TestScopedImportRunsAnotherCredentialsWaitingChange`.
