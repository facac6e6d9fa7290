# A client that only listed stayed on a node without a leader

**Found by:** an independent model that tested the connectors.

**Symptom:** It read an old ledger for as long as the partition lasted.

**Cause:** Only multiplexed frames report a node's leader, and short unary calls caused no ping.

**Fix:** A unary response or a watch's page triggers a ping if the last frame is older than 250 ms.

**Test:** `TestClientThatOnlyListsLeavesALeaderlessNode`.
