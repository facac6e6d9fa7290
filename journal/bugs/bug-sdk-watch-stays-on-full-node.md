# A watch stayed on a node at its limit

**Found by:** an independent model that tested the clients.

**Symptom:** A Go watch retried without end on a node with 1,024 watches, although the other nodes had none.

**Cause:** The SDK takes `RESOURCE_EXHAUSTED` for an overload that a pause cures.

**Fix:** For a watch it counts as the node's refusal, so the client moves, with the usual backoff.

**Test:** `TestWatchLeavesANodeAtItsLimitOfWatches`.
