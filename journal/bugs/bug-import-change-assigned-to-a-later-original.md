# A change was assigned to a move that did not stand when it was issued

**Found by** independent models that tested the import and the clients.

**How it showed.** A move's time was changed, and the move was cancelled and reissued. If the reissue arrived first, or in one file with the other two,
the cancelled move stayed, with the exit code 0. A change that overtook its own original shifted an earlier move.

**Cause.** An amendment is assigned by its event time, among the reports that have arrived. The checks of its issue time needed an equal document number.

**Fix.** We join no records, which [failed before](../limits-without-a-fix.md). If an amendment was issued while its move did not stand, and another move did
that it can concern, the rows that show this are `ambiguous_row`. So is a late original that an applied shift can concern.
Rejecting the cancellation that arrives with a late reissue let that reissue commit, so we reject the reissue.

Of 47,512 generated histories, in order, swapped and shuffled, 134 were wrong without a rejected or a waiting row, and then 4.

**Cost.** 46 of them were right without a rejection, and now have one. These figures include a rule that was [removed since](bug-import-issue-time-checks-regressed.md).

**Test.** `TestAmendmentThatCanConcernAnotherMove`.
