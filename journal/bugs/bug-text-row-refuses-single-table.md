# One row of text refused a whole CSV file

Found by an independent model that tested the import's fixes. An underline, a row of spreadsheet errors or a voided row
counted as a second header.

**Cause.** Any row without digits above a row with digits was a header.

**Fix.** Such a row fails alone if it has only underlines, error values or one repeated word, or if the rows around it
have the same formats and a code such as S1. Between other rows, such as those with plain numbers, different words
still refuse the file: they look like `Box,Rate`, and a wrong guess would publish private cells.

**Test.** `TestTextRowFailsAlone`, `TestTextRowBetweenNumbersFailsAlone`.

[One rule](bug-unmarked-header-shares-private-cells.md) has since replaced this fix.
