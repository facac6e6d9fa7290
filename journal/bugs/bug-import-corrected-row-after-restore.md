# A corrected row without a time moved again after a restore

**Found by** an independent model that tested the import.

**How it showed.** A row was imported, and then again with another seal. After a restore, the second file repeated the move.

**Cause.** The row was compared only with the values that the entry was sent with.

**Fix.** It is also compared with the values after each correction.

**Test.** `TestImportAfterARestoreRepeatsNoUndatedMove`.
