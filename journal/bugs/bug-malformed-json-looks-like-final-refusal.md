# Malformed JSON looked like a final refusal

**Found by:** an independent model that checked recorded histories.

**Symptom:** The REST retry of a committed request, with `final_refusal` and `"timeout_ms": NaN`, got `INVALID_ARGUMENT`.

**Cause:** `checkFinalAttempt` ignored the syntax error, and then saw no `final_refusal`.

**Fix:** A body that is not valid JSON is `ABORTED` if its text sets `final_refusal`, wherever the syntax error is.

**Test:** `TestErrorsOfOneAttempt`.
