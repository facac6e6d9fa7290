# Two moves were merged in the repeated hour, or through a reused file name

Found by an independent model that tested the import's fixes. The second move overwrote the first, and the import exited with
0.

**Cause.** A move between two equal clock times was ignored whenever the file had its row. A date-only row needed only the
file name and the line of a record to be its copy.

**Fix.** That move is ignored only if its row has another offset. A date-only row is a copy only if it adds an event type,
and its other values were in the record. Otherwise it is `ambiguous_row`.

**Test.** `TestCopyOfARowIsNoSecondMove`.
