# Ditto marks hid rows with a space after each comma

Found by an independent model that tested the importer's second fixes. With ditto marks in the first column, a gate-in was in no result, with the exit code 0.

**Cause.** The exception for a sentence in a note did not examine the line's first cell.

**Fix.** A line whose first cell is a ditto mark is no sentence.

**Tests.** `TestDittoMarkInTheFirstColumnStartsNoSentence`.
