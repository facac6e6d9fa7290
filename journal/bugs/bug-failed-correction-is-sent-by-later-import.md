# An import sent the failed correction of another import

Found by an independent model that tested an earlier fix of the importer.
An import with `--private-column` shared that column, and replaced a right seal with a mistyped one.

**Cause.** An import first sent the correction of any `PENDING` record again, also one that had been reported as `FAILED`.

**Fix.** An import sends only what its own rows and the waiting reports state. Other rows wait for a pending correction. An import that stops restores
the records of the corrections that it has not sent, so only a crash leaves one that never commits.

**Cost.** After such a crash, other rows about the move wait until the file is imported again, or get `--retry-rejected`.

**Test.** `TestUnsentCorrection`.
