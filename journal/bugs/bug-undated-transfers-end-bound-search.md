# Undated transfers ended the search for the earliest event time

**Found by** reading the code after [the fix of the search for repetitions](bug-undated-transfers-end-repetition-search.md).

**Symptom.** After a movement on day 5, a retraction and 20 undated transfers, a handoff of day 3 moved the container. A reversal in place of
the retraction had the same effect, also under rule version 2.

**Cause.** Both lower the row's time, so the sender's node takes the bound from the history. `FindEarliestTime` read only 17 custodies.

**Fix.** The search grows fourfold for as long as an unread move could raise the bound. No outcome of the contract changes. The search for a
late movement's custody already ends by time.

**Cost.** A dated move or a reversal reads the undated transfers before it. Beyond the limit of 100,000 entries for a query, the bound is that of the last search that fitted.

**Tests.** `TestEarliestTimeIsFoundBehindAnyNumberOfUndatedTransfers`, and the cases "old move" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
