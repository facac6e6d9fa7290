# A new leader repeated its predecessor's state claim

**Found by** `TestLeaderDiesWithHandoffsInFlightAndItsVoteNeeded`, which failed once on a loaded machine.

**Symptom.** After a leader was killed, the shared chain had an entry that was rejected as `already_claimed`. It changed no state.

**Cause.** The old leader's claim was still in the outbox. The new leader looked for it only in the shared state, and sent it again under a new id.

**Fix.** A new leader first waits for the batches that it has inherited. Its claim would be ordered behind them anyway, so it is at most
one round of consensus later. An id derived from the claim was rejected: it would never expire, and would repeat a `rate_limited` outcome.
A deposed leader that still runs can send a second claim in the moment before it stops, which the contract rejects as before.

**Test.** `TestNewLeaderRepeatsNoStateClaimOfItsPredecessor`.
