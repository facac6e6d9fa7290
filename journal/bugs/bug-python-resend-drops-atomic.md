# The documented Python resend dropped `atomic`

**Found by:** an independent model that tested the clients.

**Symptom:** The manual's handler of `PendingError` resent an atomic request without the flag, and half of it committed.

**Cause:** The error held only the id and the transactions.

**Fix:** The error has `atomic`, and its `request_id` is a subclass of `str` that makes `submit` atomic, so existing handlers are
right without a change. A table of ids in the client was rejected, because another client or process may resend.

**Test:** `test_resend_after_a_lost_response_is_the_same_request`.
