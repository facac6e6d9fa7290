# An overtaken old receive took a container again

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** The copy of an old `receive` committed if the transfer back to its giver overtook it.

**Cause.** The search took the giver from the holder of the moment.

**Fix.** It takes the giver from the operation. One that names none matches any, since its copy could otherwise take the container from
a later holder.

**Tests.** `TestHistoryShiftedInTimeHasEqualOutcomes`, `TestCopyOfAReceiveThatNamesNoGiverTakesTheContainerFromNoHolder`.
