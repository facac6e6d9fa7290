# DCSA polls failed at the reader's write quota

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** In a busy consortium, polls by time got 503 while the reader's company was over its quota.

**Cause.** The [fix for slow clocks](bug-dcsa-poll-on-slow-node-misses-event.md) made them depend on an empty batch.

**Fix.** At first the poll then waited until the shared time had passed the node's clock, which [a wrong clock made unsafe](bug-dcsa-poll-trusts-the-nodes-clock.md). It now uses the voters' clocks too.

**Tests.** `TestDCSAPollOfACompanyOverItsQuotaIsAnswered` and `TestDCSAPollOfAParticipantOverItsQuotaIsAnsweredUnderLoad`.
