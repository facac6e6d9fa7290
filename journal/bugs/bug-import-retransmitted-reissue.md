# A reissue that was transmitted again undid later changes

**Found by** an independent model that tested the import.

**How it showed.** The copy had a new issue time. It restored the old seal and erased a damage.

**Cause.** Every original after any cancellation counted as a reissue.

**Fix.** Only the first does. A later one is `superseded`, as for a move that was never cancelled.

**Test.** `TestOriginalsAfterAmendments` and the generated histories of `TestAmendedMovesSurviveLaterFiles`.
