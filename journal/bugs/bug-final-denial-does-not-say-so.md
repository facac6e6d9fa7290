# A final denial did not say that it was final

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** A user who fixed the credential's rights and repeated the request was refused again, without a warning in the first error.

**Cause:** The node returned the denial unchanged after it had logged the refusal.

**Fix:** The message ends like that of any final refusal. The SDKs' manuals now say that only the denial of a UUIDv7 is final.

**Test:** `TestDenialNamesTransactionsUnderFinalRefusalOnlyIfNoAttemptCanRun`.
