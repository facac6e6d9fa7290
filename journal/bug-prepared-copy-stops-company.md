# A copy that was restored earlier stops the live company (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** A restore test creates a copy with generation 2 and does not start it. Later the company itself is restored as
generation 2, and commits writes. Once the copy runs briefly, the company's node exits and demands another restore, even
after the copy is gone. 0.2.0 is not affected. A copy with a much higher generation avoids it.

**Cause.** `claimFile.storeClaim` and `generationClaim.conflictsWith` order two claims of one generation by their restore
times. The copy has the earlier time, so its claim replaces that of the company on each witness.

**What a fix needs.** A witness must keep the claim that arrived first, and the second claimant must stop. Witnesses can see
different orders, so the fix also needs a rule that does not stop both.

**Test.** `node.TestLaterClaimOfAnEarlierRestoreDoesNotStopTheCompany`, which is expected to fail.
