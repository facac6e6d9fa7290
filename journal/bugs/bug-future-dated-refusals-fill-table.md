# Refusals of ids dated far ahead disabled `final_refusal` for good

**Found by:** an independent model that followed up the leads of the core's testers.

**Symptom:** A scoped token filled the 4,096 refusals with ids of the year 3000. Other tokens then got `UNAVAILABLE` under
`final_refusal`, also after a revocation and a restart.

**Cause:** A refusal stayed in the table until the date of its id, which the client chooses.

**Fix:** Final refusals are [rows without a limit](bug-final-refusal-expires.md). The activation of apply rules 6 empties a full
table.

**Test:** `TestFinalRefusalsHaveNoLimitAndNeverExpire` and `TestActivationKeepsTheFinalRefusalsOfAFullTable`.
