# After a restore, importing a file again repeated its undated moves

Found by an independent model that tested the operator's tools. A `container,to` file was imported after the backup, the container
returned, and the restored company handed it off again with the same file.

**Cause.** Only its private record identified a row without a time, and the restore had lost that record.

**Fix.** An equal entry of the company stands in for the record, if it follows the backup and was sent with a former signing key.
The row is then skipped, which writes its private cells again, or is `ambiguous_row`, as without the restore. No entry shows its batch, so a row
with `--batch` is `ambiguous_row` while the newest equal entry is from that period. We did not compare all of the company's entries,
because a first import would then be rejected after any equal handoff through the API.

**Cost.** After a restore, a new row without a time reads its container's history since the backup.

**Test.** `TestImportAfterARestoreRepeatsNoUndatedMove`.
