# `GetRequest` reported the final refusal of other contents

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** While a corrected request was on its way, `GetRequest` returned the final refusal of the earlier contents. The resend
under a new id and the delayed attempt both committed.

**Cause:** A final refusal binds an id and a digest, but `GetRequest` has no digest. The SDKs had just begun to make every refusal of a
caller's id final, so plain use met this case.

**Fix:** `GetRequest` returns `INVALID_ARGUMENT` only if the refusal has used up the id, as the refusal entry of a deferred request does.
Otherwise it returns `NOT_FOUND` with the refusal's reason. Letting every refusal use up its id would have broken the programs that
correct a request under its stored id.

**Cost:** A client learns any other final refusal by repeating its request. Before apply rules 6, that includes the
refusal of a pending request.

**Test:** `TestGetRequestDoesNotApplyAFinalRefusalToOtherContents`.
