# A move in the repeated hour overwrote another

Found by an independent model that tested the import's fixes. A gate-in at 02:10+01:00 corrected one at 02:10+02:00, across a
gate-out.

**Cause.** Equal clock times were taken for one row read with another `--timezone`.

**Fix.** If a move that the file lacks lies between the two, the row is `ambiguous_row`. A row does not say whether its offset
came from the file, and adding that would change the protocol.

**Test.** `TestCopyOfARowIsNoSecondMove`.
