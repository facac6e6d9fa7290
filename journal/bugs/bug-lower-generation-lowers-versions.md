# A restore to an unused but lower generation made record versions fall

**Found by:** an independent model that tested the operator's tools, as a lead.

**Symptom:** After a restore as generation 5, a restore as generation 3 reached no other company. Its node kept running after it
reached them, and gave records lower versions than clients had seen.

**Cause:** The node ignored every higher generation, so that a test copy with one could not stop the company.

**Fix:** The [order of arrival](bug-prepared-copy-stops-company.md) tells the two apart. A higher generation stops a node only if a
witness knows it before any has stored the node's own claim. `backup restore` refuses the same case if it reaches that witness.
[A later fix](bug-uninformed-witness-confirms-lower-generation.md) widened this.

**Test:** `TestNodeStopsIfItsGenerationIsUnusedButBelowTheHighestOne`, `TestOrderOfClaimsDecidesWhichRestoreStops`.
