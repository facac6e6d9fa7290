# The Go SDK stayed on a node that could not read the archive

**Found by** an independent model that tested the last fixes.

**Symptom.** One node lost its archive while its client sent a steady load of increments. The client did not move to a
healthy node, so increments of archived records failed after `RequestTimeout`. The SDK of 0.2.0 moves.

**Cause.** After an archive refusal, `leaveRefusingNodeLocked` accepted another node only at an instant when no divisible
batch was in flight. Under load there is nearly always one.

**Fix.** The client moves at once, and [keeps the old connection open](bug-sdk-archived-increment-fails-puts.md) for up to 5 s. Closing it
would leave the batches in flight unanswered, and they could then no longer be divided.

**Test.** `client.TestArchiveRefusalMovesTheClientUnderSteadyIncrements`.
