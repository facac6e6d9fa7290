# A pending confidential request was refused after a demotion

**Found by** an independent model that tested the leads of the core.

**How it showed.** A request of 200 kB was `PENDING` in an outage, and became `INVALID_ARGUMENT` once its company was a participant.

**Cause.** A deferred request is validated again when it is encrypted, then under a participant's limit.

**Fix.** That limit does not apply to a deferred request of a former voter, whose batches relays take at any size.

**Tests.** `operations.TestConfidentialRequestOfNearlyTheLimitCommitsAfterADemotion`.
