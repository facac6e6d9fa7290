# A corrected location added a move

Found by an independent model that followed up the known leads. An undated row with another location became a second gate-in.

**Cause.** The location was part of both the key and the route.

**Fix.** The row is `ambiguous_row` if an imported undated move of its type is missing from the file, and is the latest, has the
same seal, or has other imported rows beside it.

**Test.** `TestCopyOfARowIsNoSecondMove`.
