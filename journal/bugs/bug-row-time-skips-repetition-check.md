# An edit or a slow clock let a repeated report move the container again

**Found by** an independent model that tested the clients under rule version 3.

**Symptom.** After a round of three companies within 10 minutes, the repeated first report committed if anybody had retracted or re-dated a move.
Under both rule versions, so it did after a later move whose time was slightly earlier.

**Cause.** The node searched the history only for a time up to that of the row's latest move. That time is no upper bound: a slower clock or a
correction lowers it, a claimed future time is stored as the commit time, and version 3 clears it after an edit.

**Fix.** The node also searches for a transfer if the row is amended or has no time, and for a time up to 20 minutes after the row's. No outcome of the contract changes.

**Cost.** Such a transfer reads its container's recent history. It has waited for a confirmation before, and a live report still reads nothing.

**Test.** The cases "repeated report after a round" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
