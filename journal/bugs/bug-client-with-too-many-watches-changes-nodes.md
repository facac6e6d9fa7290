# A Go client with over 1,024 watches kept changing nodes

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** Every node refused the excess watches, and each change of node interrupted all other calls.

**Cause:** The client left any node that was at its limit of watches, even if its own watches exceeded that limit.

**Fix:** It stays while it has more watches than a node allows. The excess ones retry until another ends.

**Test:** `TestClientWithMoreWatchesThanAnyNodeAllowsKeepsItsNode`.
