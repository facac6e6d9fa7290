# An interrupted recovery apply could not be repeated

**Found by:** an independent model that tested the global layer.

**Symptom:** After the leader was killed during step 4, the same command asked for a new plan, which the others could
sign only with `--trust-author`.

**Cause:** The plan's entry and its certificate are separate records. The check of the ledger took the plan's own entry
for one that the plan drops.

**Fix:** A ledger that ends at the plan's checkpoint needs only the certificate.

**Test:** `TestPlanAppliesToALedgerThatHasItsEntryAlready`.
