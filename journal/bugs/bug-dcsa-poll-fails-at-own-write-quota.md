# DCSA polls failed at the reader's write quota

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** In a busy consortium, polls by time got 503 while the reader's company was over its quota.

**Cause.** The [fix for slow clocks](bug-dcsa-poll-on-slow-node-misses-event.md) made them depend on an empty batch.

**Fix.** If that batch is refused, or pending for 10 s, the poll waits until the shared time passes the node's clock, as in 0.4.0.
It does not trust a clock that is over 10 s behind the shared time.

**Still open.** A node with a slow clock whose company cannot write can thus end a poll early while it catches up. `Nerova-Complete-Until` stays right.
A wait with neither a write nor a clock needs the highest proposed slot in the voters' heartbeats, which is a change of protocol.
Time floors do not help, because only an idle voter raises its floor. Waiting 10 s more would delay each such poll, and cover only a clock within that tolerance.

**Tests.** `TestDCSAPollOfACompanyOverItsQuotaIsAnswered`; open: `TestPollOfALaggingNodeThatCannotWriteDoesNotTrustItsClock`.
