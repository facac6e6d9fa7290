# A change that matched two moves waited with a wrong cause

**Found by** an independent model that tested the import.

**How it showed.** The reason said that the original had not arrived.

**Cause.** The search returned the same result for no move and for several.

**Fix.** The row waits as `ambiguous_row`, and its reason says how to choose. It is not rejected, because its original can still be missing.

**Test.** `TestAmendmentThatCanConcernAnotherMove`.
