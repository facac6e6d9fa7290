# A rule version that a node lacked stopped its private writes

**Found by:** an independent model that reviewed the code.

**Symptom:** When the other companies started a rule version that a node did not run, its process ended, also at each restart.

**Cause:** Only a slot's execution shows that it starts such rules, and the half-written slot had to be discarded.

**Fix:** The node reopens its ledger in the same process, and pauses the shared lane before that slot, as for a missing contract. Private
writes pause only for that reopening.

**Test:** `TestUnsupportedRuleVersionPausesOnlySharedWrites`.
