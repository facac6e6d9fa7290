# A time correction missed the rest of its slot

**Found by:** an independent model that ran `correct-time` under traffic.

**Symptom:** Some undated handoffs kept their false time for good. `holder --at` named the giver for two days, and after a return the holder's
true movements were `stale_event`.

**Cause:** `TimeCorrection.Index` was the last approval. The later entries of its slot have the same false time. The DCSA feed's search by
time also took them for the start of the corrected period.

**Fix:** Under rule version 3, the executor advances `Index` to the slot's last transaction. For a correction under version 2, the views and
the Go verifier take the end of the epoch from its certificate, and the contract's outcomes stay. Comparing the commit time with `From` was rejected,
because the true time reaches that millisecond later. `HasExpired` and the Python verifier need no change: nothing that the slot creates
has expired at `From`, and that verifier computes no effective times.

**Tests:** `TestViewsCorrectTheWholeSlotOfATimeCorrection`, `TestReturnInTheSlotOfATimeCorrectionBlocksNoTrueMove`,
`TestPeriodIncludesTheWholeSlotOfATimeCorrection`, `TestHistoryIsCorrectedUpToTheEndOfTheEpochOfATimeCorrection`.
