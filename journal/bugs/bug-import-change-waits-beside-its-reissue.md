# A change waited although its original was in the file

**Found by** an independent model that tested the import.

**How it showed.** A move was shifted and cancelled. The next file had the reissue and a change of its time, which was `WAITING`.

**Cause.** The cancelled record and the reissue had two keys, so the change had two candidates.

**Fix.** A cancelled move that was reissued for the cancelled time is then no candidate.

**Test.** `TestChangeAfterAReissueOrAReplacement`.
