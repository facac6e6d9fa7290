# A second table without a header shared bookings as seals

Found by an independent model that reproduced the known bugs. After an empty line, rows with fewer cells were read under the first header.

**Cause.** Short rows were padded, and empty lines ignored.

**Fix.** After an empty or ignored line, a row that lacks a named column is `INVALID` until the next header.

**Cost.** A table of equal width cannot be detected.

**Tests.** `TestShortRowOfASeparateTableIsInvalid`.
