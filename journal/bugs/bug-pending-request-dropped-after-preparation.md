# A pending request was dropped after its preparation

**Found by** an independent model that tested the custody fixes.

**Symptom.** With a paused leader, a few pending registrations never committed although their node kept running.

**Cause.** A request that had waited for a confirmation was submitted with what remained of the client's timeout. The node
sent it once, and not again if that copy was lost.

**Fix.** The node keeps sending a prepared request for at least a minute, and a separate timer answers the client. A request
that needs no preparation is still sent only until its timeout, so a client must repeat any `PENDING` request.

A follower that reconnects can also be recovering for a moment, which ended all its calls. A prepared request that is not logged
yet now outlasts that too.

**Tests.** `TestPendingRequestIsSentAgainAfterItsPreparation`.
