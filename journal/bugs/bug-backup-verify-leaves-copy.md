# A killed backup verify left an unencrypted ledger behind

**Found by:** an independent model that reviewed the code.

**Symptom:** The temporary directory `nerova-verify-*` stayed for good, and each killed run added one.

**Cause:** Only the process that had created it deleted it.

**Fix:** A run locks its directory, and first deletes those beside it that have its marker file and that no process
has locked.

**Test:** `TestVerificationDeletesTheCopyOfAKilledOneOnly`.
