# A copy with a former time of an arrival took the container back

**Found by** an independent model that tested the clients. A carrier's copy of a terminal's gate-in became a `receive` if it had the second of three times, or the first time of an
accepted request. After a restore, the terminal's own repeated reissue was recorded twice.

**Cause.** An entry was found only by its present time and that of its own operation, which an acceptance lacks.

**Fix.** It is found by every time that its offer, its request, a correction or a proposal has stated.

**Test.** `TestCopyWithAnyTimeOfAnArrivalDoesNotTakeTheContainer`.

**Regressions.** Adopting by all those times was wrong. Testers gave a move the time of the next trip by mistake and corrected it back, and that trip's row was then skipped, or corrected the old entry.
Excluding entries with another move in between missed moves in the row's own file, other companies' transfers, and cancellations. So an intermediate or proposed time now never adopts: it holds the row, or its
cancellation, as `conflict`. The first time adopts, as in 0.4.0, unless a move lies between it and the present one. Any time adopts an entry that an import has sent in the lost period of a restore.
The tests are `TestRowIsHeldIfAnEarlierTripHasHadItsTimeByMistake`, `TestCopyOfAMisdatedLoadDoesNotTakeTheContainerFromTheNextHolder` and `TestAmbiguousMatchesAreHeldUntilADecision`.

**Two later finds,** by an independent model that tested this fix. An undated move did not count as lying between the two times, so the next trip's row was skipped. It now counts if its
index is on the side of the first time, or if it is a new row of the same file (`TestRowAdoptsNoEarlierTripAcrossAnUndatedMove`). And a CSV copy with the first time of a former holder's
movement was recorded again, because that time lay in the importer's own custody. A doubtful time shows no custody, so the row is held (`TestRowIsHeldIfAFormerHoldersMovementHasHadItsTime`).
The cost is a decision for a true old row in those two cases.
