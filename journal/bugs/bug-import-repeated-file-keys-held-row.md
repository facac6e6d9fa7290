# A repeated file gave its id column to a held row

Found by an independent model that tested the importer's second fixes. Importing an old file again overwrote its gate-in with another sender's held row, with the exit code 0.

**Cause.** `--identity` without a source applied to all facts without a source.

**Fix.** It does not apply to a row without a source that is marked as a possible copy, unless the import has that row.

**Tests.** `TestRepeatedFileChangesNoOtherMove`.
