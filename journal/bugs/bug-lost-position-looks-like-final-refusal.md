# A lost `minimum_position` looked like the final refusal of a request

**Found by:** a model that searched for siblings of [the false final refusal](bug-final-refusal-of-committed-request.md).

**Symptom:** `GetRequest` for a committed request answered `INVALID_ARGUMENT` if its `minimum_position` was of a lost generation.
The manual says that this code is a final refusal.

**Cause:** The position and the request shared the code.

**Fix:** `GetRequest` refuses a well-formed position with `ABORTED`.

**Test:** `TestErrorsOfOneAttempt`.
