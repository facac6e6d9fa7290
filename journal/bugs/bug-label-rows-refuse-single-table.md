# A label row refused a file with one table

Found by an independent model that tested the import's fixes. Lines such as a vessel's name between the rows counted as a
second header, and titles with a code as rows.

**Cause.** One known column name made a header, and any code in the container column made a row.

**Fix.** A label with its value is no header if it does not fit the data row below it, or none follows. Joined words without
another value, and an identifier that ends with a date, are titles. A label below the header still fails as a row.

**Test.** `TestLabelRowsAreNoSecondTable` and `TestTitleWithADateIsNoRow`.

[One rule](bug-unmarked-header-shares-private-cells.md) has since replaced this fix.
