# A giver's late gate-out replaced the receiver's gate-in

**Found by** an independent model that tested the connectors.

**Symptom.** The terminal reported its gate-in of 10:00, and the carrier then its gate-out of 08:00. Every view showed the
container with the trucker.

**Cause.** Of a request and its acceptance, the acceptance always counted as the latest move.

**Fix.** The receiver's request counts unless it is dated earlier, and the present outside party of such a custody comes from the
history. Under rule version 2 the row hides one case from `container show`: a request with an outside party, followed by the
report of an earlier movement without one. Finding it would cost a read of an entry for every container in a list.

**Tests.** `TestGiversLateGateOutDoesNotReplaceTheReceiversGateIn`, `TestOutsidePartyOfARequestOutlastsAnEarlierMovement`.
