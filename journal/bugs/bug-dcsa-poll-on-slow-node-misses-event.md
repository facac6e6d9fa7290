# A slow clock ended a DCSA poll too early

**Found by** an independent model that tested clocks.

**Symptom.** A cut-off node whose clock was 5 minutes behind answered a poll with 200, and the next poll missed a committed event.

**Cause.** The last page waited only until the shared time had reached the node's clock.

**Fix.** The wait uses no clock. It ends when the consortium is idle, or when an empty batch that the node sent after the poll is applied.
The node sends that only once a custody entry commits during the wait, or other entries do for 5 s. A first version sent it after any slot,
so two pollers could have kept each other writing. Trusting the clock unless the shared time is ahead of it fails on a node that catches up.
Cost: in a busy consortium a poll by time takes one more round of consensus. See also [a company that cannot write](bug-dcsa-poll-fails-at-own-write-quota.md).

**Tests.** `TestPollOfACutOffNodeWaitsAlthoughTheSharedTimeIsAheadOfItsClock`.
