# A history receipt claimed completeness for the future

**Found by** a model that tried the product as a user.

**Symptom.** While the shared time was two days ahead, a receipt claimed to be complete up to that time. Two days later nothing
showed that it lacked entries.

**Cause.** The node issued it without comparing the shared time with its own clock.

**Fix.** The node refuses a history receipt while the shared time is over 30 s ahead of its clock. If that clock is equally wrong,
the receipt is byte for byte one that is issued two days later, so neither the node nor a verifier can tell.

**Tests.** `TestHistoryReceiptIsRefusedWhileTheSharedTimeIsAhead`.
`TestHistoryReceiptIsRefusedWhileTheSharedTimeAndTheNodeClockAreAhead` is expected to fail.
