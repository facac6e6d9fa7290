# `nerova request submit` refused a file with a long `timeout_ms`

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** A file with `timeout_ms` above 60,000 and no id was refused. Release 0.4.0 committed it.

**Cause:** The command had begun to send that field, which it used to drop.

**Fix:** The Go SDK clamps it. It applies to one attempt, and the SDK repeats a pending request until its own timeout.

**Test:** `TestSubmitRequestClampsTheTimeoutOfAnAttempt`.
