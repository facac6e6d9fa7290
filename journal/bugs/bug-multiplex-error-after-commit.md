# A Multiplex stream ended with `INVALID_ARGUMENT`, although its submits committed

**Found by:** an independent model that tested the clients.

**Symptom:** A frame had a put, a read and a malformed `minimum_position`. The stream ended without a reply, and the put was in
the ledger.

**Cause:** The node started the submits before it parsed the position, whose error ended the stream. Any malformed frame gave the
same code to the unanswered submits of earlier frames.

**Fix:** A malformed position fails only the reads of its frame. A frame that cannot be decoded ends the stream with `ABORTED` if
earlier calls have no reply yet.

**Test:** `TestErrorsOfOneAttempt` and `TestCancelledCallsWithPendingWritesReleaseTheirResources`.
