# An idle SDK client missed a token rotation

**Found by:** an independent model that tested the clients.

**Symptom:** Its next read failed with `UNAUTHENTICATED`.

**Cause:** Only a busy client read its profile again.

**Fix:** A client reads it when it stops being idle, and at once after `UNAUTHENTICATED`. The call is repeated if the credential
has changed.

**Test:** `TestReadWithARevokedTokenIsRepeatedWithItsReplacement`.
