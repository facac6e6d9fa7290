# A copy with a former time of an arrival took the container back

**Found by** an independent model that tested the clients. A carrier's copy of a terminal's gate-in became a `receive` if it had the second of three times, or the first time of an
accepted request. After a restore, the terminal's own repeated reissue was recorded twice.

**Cause.** An entry was found only by its present time and that of its own operation, which an acceptance lacks.

**Fix.** It is found by every time that its offer, its request, a correction or a proposal has stated.

**Test.** `TestCopyWithAnyTimeOfAnArrivalDoesNotTakeTheContainer`.

**A regression.** A second tester gave a discharge the time of the next call by mistake, and corrected it back. That call's row then adopted the old entry, and was skipped.
A former time, also the first, now leads to an adoption only if no other move lies between it and the present one. Otherwise the row is held as `conflict`
(`TestRowIsHeldIfAnEarlierTripHasHadItsTimeByMistake`). That hold at first missed another company's transfers (`TestCopyOfAMisdatedLoadDoesNotTakeTheContainerFromTheNextHolder`).
