# A repeated message erased a manual remark

**Found by** an independent model that tested the import.

**How it showed.** An operator added a remark. Importing an old replacement again removed it, and so did an old cancellation after an upgrade.

**Cause.** A field that was empty from the start had no former value. A late cancellation cleared its fields whatever they held.

**Fix.** The first, empty value is a former one for a report that has run. Once the reissue has run, a cancellation clears only a value that a cancelled report has.

**Test.** `TestOriginalsAfterAmendments` and the generated histories of `TestAmendedMovesSurviveLaterFiles`.
