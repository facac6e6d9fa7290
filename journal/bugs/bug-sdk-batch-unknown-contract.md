# Calls of an unknown contract left valid transactions pending

**Found by:** an independent model that tested the clients.

**Symptom:** Valid puts in the same automatic batch ended with `ErrPending`, and were never written.

**Cause:** Each `UNIMPLEMENTED` moves the client to the next node, which leaves the other batches in flight without an answer.
They then counted as possibly written.

**Fix:** A call remembers which nodes left an attempt unanswered. Once each of them has refused it as `UNIMPLEMENTED`, no attempt
was written, and the valid part is sent again. Draining the connection before a move was rejected, because a stalled shared write
would delay private ones.

**Test:** `TestUnknownContractFailsAloneAfterAnUnansweredAttempt`.
