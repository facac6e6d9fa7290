# A superseded change of a restored move could not be retried

Found by an independent model that tested imports. `--retry-rejected` exited with 0 and applied nothing, once the move had been retracted and restored.

**Cause.** Every retry for a move with a withdrawn predecessor counted as a repetition of its restoration, which keeps the later changes.

**Fix.** Only a statement with the original counts as that, and only until the restored entry is corrected.

**Test.** `TestSupersededChangeOfARestoredMoveCanBeRetried`.
