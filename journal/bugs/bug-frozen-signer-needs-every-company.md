# The signer of a cancelled plan stayed frozen while one of four companies was down

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** The operators cancelled a recovery and approved the new key by governance. The company that had taken no part went
down again, the signer stayed in the old epoch, and all shared writes stopped. 0.2.0 has no freeze, and is not affected.

**Cause:** The freeze ended only once 2f + 1 connected members had ended the epoch without a recovery.

**Fix:** A correct company signs no plan that leaves its key unchanged, which its node now checks too. So the members that the plan
leaves out count toward the 2f + 1, connected or not. The freeze stores them in a further write, which earlier executables ignore.
After a second plan, only those count that both leave out.

**Test:** `TestSignerOfACancelledPlanCatchesUpWhileOneCompanyIsDown`, `TestFreezeEndsOnlyIfTooFewCompaniesCanHaveSignedThePlan`,
`TestSignerWithARecoveryCertificateStaysFrozen`. If the company that is down is a participant, [no fix exists](../limits-without-a-fix.md).
