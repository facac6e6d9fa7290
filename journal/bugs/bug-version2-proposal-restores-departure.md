# A proposal of rule version 2 restored a departure under a hold after the upgrade

**Found by** an independent model that tested the custody fixes of rule version 3.

**Symptom.** A new time for an accepted request was proposed under version 2, and confirmed under version 3 and a hold. The gate-out became the current move.

**Cause.** Only the proposal could carry presence bit 20, which version 2 lacks.

**Fix.** `confirm_correction` takes the bit too. The confirmer's node sets it if the custody has a departure, also one that the row lacks because version 2 recorded it.
Marking every such confirmation was rejected: a hold would then block the correction of two arrivals. So a proposal of version 2 is judged by the departures
that had committed when its confirmation arrived.

**Cost.** In a consortium that began before version 3, a confirmation waits for the present state, as a correction does, and reads up to three entries or the present custody.

**Test.** `TestHoldCoversANewTimeOfARequestOfRuleVersion2AfterTheUpgrade`.
