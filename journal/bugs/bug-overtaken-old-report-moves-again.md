# An overtaken old report moved a container again

**Found by** an independent model that tested custody.

**Symptom.** The copy of an old handoff committed if the transfer back to its sender overtook it.

**Cause.** The search took the parties from the holder of the moment.

**Fix.** It takes them from the operation.

**Tests.** `TestHistoryShiftedInTimeHasEqualOutcomes`.
