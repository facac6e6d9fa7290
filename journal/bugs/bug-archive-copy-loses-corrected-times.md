# A copy of an archive refused the times after a fast clock

**Found by:** the model that fixed `--until` under wrong clocks.

**Symptom:** After one write under a clock that was two hours ahead, a restore from a copy of the archive refused each `--until` of those two hours as ambiguous.

**Cause:** Only the store's upload times showed which clock was wrong, and a copy loses them.

**Fix:** When the times of its uploads fall by over 10 s, the leader checks the archive within 5 s, and stores the upload times of the misdated objects in an
object of their own. The uploader's own clock would not do, because it is the wrong one. A copy from before that check, or of an archive that only 0.4.0 has
written, still refuses those times.

**Test:** `TestCopyOfAnArchiveRestoresTheTimesAfterAFastClock`, `TestSuccessorOfAFastLeaderStoresItsCorrectionsOnceAndPrunesThem`.
