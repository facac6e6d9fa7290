# A placeholder row refused its file

Found by an independent model that tested the import's fixes. A row with `TBA` as its container made the import report two
tables.

**Cause.** Any row without a digit after an empty line counted as a header.

**Fix.** A placeholder or a repeated cell marks a data row, and an empty line counts only if not every row follows one.

**Test.** `TestPlaceholderRowFailsAlone`.
