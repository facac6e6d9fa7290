# A malformed transaction got another caller's `PERMISSION_DENIED`

**Found by:** an independent model that tested the clients.

**Symptom:** In a batch of the Go SDK, a put with too long a key failed with `PERMISSION_DENIED`, because another put was
forbidden.

**Cause:** An error has one code, but listed every invalid transaction.

**Fix:** The node lists only the transactions to which the code applies. The SDK sends the others again, and they get their own
errors.

**Test:** `TestErrorsOfOneAttempt`.
