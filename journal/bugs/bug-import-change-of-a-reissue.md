# A change restored a cancelled move beside its reissue

**Found by** an independent model that tested the import.

**How it showed.** A move was cancelled, reissued for another time, and changed to the cancelled time. Two moves stood, with the exit code 0.

**Cause.** The check ran only once the reissue was in the ledger, and only for an equal document number. A file runs in the order of its event times.

**Fix.** The import compares the reports before it plans any, and rejects the change as `ambiguous_row`. If the change has run, it rejects the late reissue.
It also rejects a change that matches an original issued after it. A repeated cancellation no longer retracts a reissue that was corrected to its time.
Of 1,500 generated histories in the order of their issue, 228 were wrong without a rejected or a waiting row, and then none. With swapped messages, 207 became 7.
About 1% of the histories were right before and now have a rejection.

**Test.** `TestChangeOfAReissueToTheCancelledTimeMovesNothingTwice` and `TestSettledReissuesEqualTheTruth`.
