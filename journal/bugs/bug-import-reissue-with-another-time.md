# A reissue with another time recorded its move twice

**Found by** an independent model that tested the import.

**How it showed.** A cancellation and a reissue overtook a change of the time, or a change gave a reissue the cancelled time. Two moves stood, with the exit code 0.

**Cause.** Moves are found by their times, and senders reuse document numbers, so a number alone cannot join the two.

**Fix.** Such rows are `ambiguous_row`, with advice. We rejected joining them by number, which can overwrite a true move.
A change in one file with its reissue needed [another fix](bug-import-change-of-a-reissue.md).

**Test.** `TestOriginalsAfterAmendments`.
