# A title with a date was an invalid row

Found by an independent model that tested the import's fixes. A file with the title `Yard 2026-07-01` never exited with 0.

**Cause.** Without its separators, the title had the shape of a container number.

**Fix.** A cell with separators must be a valid number, or have an equipment category and no date.

**Test.** `TestTitleWithADateIsNoRow`.
