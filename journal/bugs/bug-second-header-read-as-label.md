# The header of a second table was read as a label

Found by an independent model that tested the import's fixes. A rate below `Load,Rate` became the seal of a shared
entry.

**Cause.** A row that looked like `Vessel,ANNA` was never a header, even after an empty line.

**Fix.** It is a header if it starts a block, and a cell below it has a digit and another format than the cell above.
This also refuses a real label between two seals of different formats. A table whose values have the format of the
first table is still missed.

**Test.** `TestHeaderAboveAnotherFormatIsNoLabel`; `TestUnmarkedHeaderIsDetected` for the open case.

[One rule](bug-unmarked-header-shares-private-cells.md) has since replaced this fix.
