# A committed request got a final refusal for its timeout

**Found by:** an independent model that tested the company log.

**Symptom:** A client repeated a committed increment with `timeout_ms` 80,000 and `final_refusal`. It got `INVALID_ARGUMENT`, sent
the contents under a new id as the manual says, and the increment ran twice.

**Cause:** The node refused the timeout before it looked up the id, although the timeout is no part of the contents. Over REST,
the same held for a negative or fractional timeout, an unknown field, a query parameter, a malformed position header and a body
that was not received completely.

**Fix:** Under `final_refusal`, a long timeout is clamped. A REST attempt that cannot be decoded for a cause outside its
transactions gets `ABORTED`, and an incomplete body gets `UNAVAILABLE`. Ignoring the faulty field was rejected, because a
misspelled `atomic` must not run.

**Cost:** The node decodes a REST body with `final_refusal` three times.

**Test:** `TestErrorsOfOneAttempt`.
