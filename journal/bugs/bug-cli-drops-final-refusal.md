# `nerova request submit` dropped `final_refusal`

**Found by:** an independent model that tested the clients.

**Symptom:** The command reported `INVALID_ARGUMENT` for a request with `final_refusal`, and a delayed attempt then committed. It
also dropped `timeout_ms`.

**Cause:** It passed only the id, `atomic` and the transactions to the SDK.

**Fix:** Every write command sends one whole request through `Client.SubmitRequest`.

**Test:** `TestRetryAfterALostResponseHasEveryFieldOfItsRequest`, which also fails if `SubmitRequest` gains a field that it does
not set.
