# A copy with a former time of an arrival took the container back

**Found by** an independent model that tested the clients. A carrier's copy of a terminal's gate-in became a `receive` if it had the second of three times, or the first time of an
accepted request. After a restore, the terminal's own repeated reissue was recorded twice.

**Cause.** An entry was found only by its present time and that of its own operation, which an acceptance lacks.

**Fix.** It is found by every time that its offer, its request, a correction or a proposal has stated.

**Test.** `TestCopyWithAnyTimeOfAnArrivalDoesNotTakeTheContainer`.
