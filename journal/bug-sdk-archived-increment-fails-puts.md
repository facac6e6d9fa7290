# The SDK's own move failed puts during an archive outage

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** With healthy nodes, puts that shared a batch with an increment of an archived record ended as pending, unwritten.

**Cause:** Each refusal of such an increment made the SDK move to another node. That left the batches in flight unanswered, and
such a batch cannot be divided.

**Fix:** That move happens only while no batch that may need dividing is in flight. If only one node has lost the archive, a busy
client therefore leaves it later.

**Test:** `TestArchiveRefusalMovesTheClientOnlyWithoutADivisibleBatchInFlight`.
