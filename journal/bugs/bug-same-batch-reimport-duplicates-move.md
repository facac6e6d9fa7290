# A file that was imported again in its batch doubled a move

Found by an independent model that tested the import's fixes. The second import mapped two more columns.

**Cause.** Any batch name settled a doubt in favour of a new move, even the name under which the move was recorded.

**Fix.** Only a batch without the move's record does. Values that were private cells of that record raise no doubt, so the
move is corrected.

**Test.** `TestCopyOfARowIsNoSecondMove`.
