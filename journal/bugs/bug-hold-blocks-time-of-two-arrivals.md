# A hold blocked the new time of a transfer without any departure

**Found by** an independent model that tested the custody fixes of rule version 3.

**Symptom.** Under a hold, a discharge accepted the port's gate-in request. Each dated correction of that transfer was `on_hold` at its confirmation.

**Cause.** The proposer's node marks every new time of an accepted request that is an event of its own, and the contract took the mark for a departure.

**Fix.** The proposal's mark counts only if the row shows a departure at the confirmation. Omitting the mark in the node was rejected, because a departure
can commit after the proposal. This changes an outcome of rule version 3 before its release.

**Tests.** The cases "without a departure" and "between a proposal and its confirmation" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
