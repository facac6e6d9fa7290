# The carrier could not read movements after a reversal

**Found by** an independent model that tested the freight functions.

**Symptom.** After a wrong handoff was reversed, the terminal's gate-out was confidential for the carrier that had delivered the
container.

**Cause.** The row names no giver after a reversal.

**Fix.** The node then finds the giver among the holder changes, skipping the reversed ones.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
