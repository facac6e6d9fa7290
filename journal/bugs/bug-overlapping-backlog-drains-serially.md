# Pending requests with common containers committed one in each round

**Found by** an independent model that tested outages.

**Symptom.** 200 requests, each with the gate-in of one container and the handoff of the previous one, took 34 s after an outage.

**Cause.** A request waited for a confirmation that followed each earlier request with a common container, unless both held only reports.

**Fix.** The dependency is now between operations on one container. A handoff does not depend on a movement, unless it states a version or is dated no later than the movement.
The order of submission is unchanged. Operations that do depend on each other, such as a correction and its event, still take a round each.

**Tests.** `operations.TestBacklogOfOverlappingRequestsSharesSlots` and
`preparation.TestHandoffWaitsOnlyForAMovementThatCanChangeItsOutcome`.
