# Python left an invalid request pending after an unanswered attempt

**Found by:** a model that reviewed the tests that had been weakened.

**Symptom:** The first attempt of a malformed request got no answer, and the next was refused with `invalid_transactions`. The Go SDK returned
that refusal, and Python raised `PendingError`, although no attempt could commit. The test had been inverted to expect that.

**Cause:** Python accepted the refusal only for a batch. The exception had served nodes of an earlier protocol version, which refused some valid linked writes.

**Fix:** Any request that no node has admitted ends with that refusal, as in Go.

**Test:** `test_malformed_proposal_fails_alone_after_an_unanswered_attempt`.
