# A graceful stop failed the reads of a client that was behind

**Found by:** an independent model that tested the core.

**Symptom:** A Go client was slow to receive its replies when its node got `SIGTERM`. About 50 reads in 30 restarts returned `CANCELLED` instead of moving to another node.

**Cause:** The stop cancels each `Multiplex` stream's context. Reads that were waiting answered with that error, and the sender delivered the queued replies first.

**Fix:** A reply on a stream says `UNAVAILABLE` for a cancellation, which only the node can have caused if the client receives it.

**Test:** `TestCallThatTheEndOfItsStreamInterruptsIsUnavailable`.
