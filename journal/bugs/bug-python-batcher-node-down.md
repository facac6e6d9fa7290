# An unknown contract failed a Python batch while a node was down

**Found by:** an independent model that tested the clients.

**Symptom:** The queue stalled for the whole timeout, and its valid transactions then failed.

**Cause:** `UNIMPLEMENTED` ended a call only if the last node of a round returned it.

**Fix:** It ends the call after a round in which any node returned it. The batcher splits at the first such answer, so only a
single transaction is offered to a node that may be silent.

**Test:** `test_unknown_contract_fails_alone_while_a_node_is_down`.
