# Later changes waited for a correction that the ledger had rejected

Found by an independent model that tested the last fixes. A hold rejected a `PENDING` change of a gate-out's time, and the move's later changes stayed `WAITING`.

**Cause.** A rejection is not in the container's history, and a predicted rejection left the record `PENDING`.

**Fix.** Importing the change again sends it under the same request id, although its rejection is predicted. Once the ledger has rejected it, the
record loses that change. We did not trust the prediction alone, because a delayed correction can still commit after the hold's release.

**Test.** `TestRejectedCorrectionBlocksNoChange`.
