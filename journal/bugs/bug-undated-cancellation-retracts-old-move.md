# A cancellation without a time retracted an old move

Found by an independent model that tested the freight tasks. With a reused document number, the gate-out of 19 days before was
retracted, and the cancelled one committed.

**Cause.** The limit of 7 days applied only to a move time.

**Fix.** The issue times must be within 7 days, or within 24 hours once the container has moved again. A later cancellation waits
until it is sent with its time. Two such cancellations with different numbers no longer share a key.

**Test.** `TestReportsInAnyOrder`.
