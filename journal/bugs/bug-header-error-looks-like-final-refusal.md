# The error of a header looked like a final refusal

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** A committed request got `INVALID_ARGUMENT` from a retry with `final_refusal` and a malformed `Grpc-Timeout`, and from
`GetRequest` with another company's position in `nerova-minimum-position`.

**Cause:** The gateway parses `Grpc-Timeout` after the node's check of final attempts. `GetRequest` changed the code only for a
well-formed `minimum_position` field.

**Fix:** That check covers `Grpc-Timeout`. `GetRequest` returns `ABORTED` for a fault of any header or parameter other than its id.

**Test:** `TestErrorsOfOneAttempt`.
