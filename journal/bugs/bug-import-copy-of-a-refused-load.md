# A carrier's copy of a cancelled or declined load took the container

**Found by** a model that imported a terminal's random messages at its carriers too. If the terminal had cancelled its offer, or the carrier had declined it, the copy became a `receive`.

**Cause.** A copy was recognized only by a standing or a reversed entry, and the copy of a reissue skipped that search.

**Fix.** The search also finds a cancelled or declined offer or request, and runs for a reissue. The row is rejected with that state, until `--apply`.

**Test.** `TestCopyOfARefusedLoadDoesNotTakeTheContainer`.
