# The SDK's own move failed puts during an archive outage

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** With healthy nodes, puts that shared a batch with an increment of an archived record ended as pending, unwritten.

**Cause:** Each refusal of such an increment made the SDK move to another node. That left the batches in flight unanswered, and
such a batch cannot be divided.

**Fix:** The connection that the client leaves stays open for up to 5 s, until its calls are answered. A planned move away from a
leader or a distant node does the same: without that, the reproduction still failed, because a refusal had led the client to the leader.

The first fix moved only while no divisible batch was in flight. A second tester showed that a busy client then never left the one
node that had lost its archive.

**Tests:** `TestBatchInFlightIsDividedAfterAnArchiveRefusalHasMovedTheClient`, `TestBatchIsSentAgainIfTheNodeThatTheClientLeftStaysSilent`
and `TestArchiveRefusalMovesTheClientUnderSteadyIncrements`.
