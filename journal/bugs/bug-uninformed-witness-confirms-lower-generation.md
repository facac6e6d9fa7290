# One witness that had missed a generation confirmed a lower one

**Found by:** an independent model that tested storage and restores.

**Symptom:** A restore as generation 3 first reached a witness that had missed generation 5. It then ignored those that knew 5, and record
versions fell. A lead of the same tester was confirmed too: the first version of the service stored a query as a claim, and that entry hid
the higher generation from the restarted node.

**Cause:** Any one confirmation ended the check of higher generations, so that a test copy could not stop the company.

**Fix:** A confirmation is provisional until most witnesses hold the claim, or one shows that a higher generation arrived after it. Until then,
a higher generation of an earlier restore stops the node. A restore first passes the highest lower claim on to the witnesses that it reaches,
so a live company finds its own claim wherever a copy that knew of it has been. A node asks for the highest claim first, which no witness
stores, and claims only on witnesses that have answered.

The cost is that a copy can stop a company if it was restored before the company, and runs while the company has reached only a minority of the
witnesses, none of which the copy reaches. An uninformed majority remains [a limit](../limits-without-a-fix.md).

**Test:** `TestOrderOfClaimsDecidesWhichRestoreStops`, which runs each order with both versions of the witness.
