# The SDKs' refusal of a resent request was not final

**Found by:** an independent model that tested the clients.

**Symptom:** The resend after a `PendingError` got `INVALID_ARGUMENT`, and the first attempt committed when its paused node
resumed.

**Cause:** The SDKs set `final_refusal` only after an unknown outcome within the same call.

**Fix:** An id of the caller may have an earlier attempt, so both SDKs repeat its refusal with `final_refusal`, and its denial too
if it is a UUIDv7. Python's further attempts share the timeout of their call.

**Cost:** Such a refusal takes a log entry, and its contents can never run under that id, even once they are valid.

**Test:** `TestRefusalOfACallersIDIsMadeFinal` and `test_resend_after_a_lost_response_is_the_same_request`.
