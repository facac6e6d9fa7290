# A recovery depended on keys that nobody had checked

**Found by:** an earlier review of the recovery.

**Symptom:** `recovery prepare` deleted the signing keys of a company that lacked its recovery key, and so could not
take part. `recovery sign` approved a signing key that a later restore had retired, so the new epoch started without
that vote.

**Cause:** Each key was first needed in a later step.

**Fix:** `prepare` first loads the recovery key that the epoch names. It takes the name from the genesis file or a
running node, and otherwise from the member file, because the procedure allows stopped nodes. `sign` asks the leader
which signing keys it can use.

**Test:** `TestRecoveryChecksEachKeyBeforeItDependsOnIt`.
