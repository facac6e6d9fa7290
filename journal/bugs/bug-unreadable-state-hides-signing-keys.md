# A failed read of the state counted as a lack of signing keys

**Found by:** an independent model that reviewed the code.

**Symptom:** After one failed query, the agent did not vote until its next epoch, and the check for rolled-back disks
was skipped for good.

**Cause:** The query for retired keys returned no keys on an error.

**Fix:** The agent, that check and the recovery wait until the query succeeds.

**Test:** `TestUnreadableStateIsNotTakenForALackOfSigningKeys`.
