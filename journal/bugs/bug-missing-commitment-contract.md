# A node without the custom contract `commitment` paused its shared lane for good

**Found by:** an independent model that tested the rule versions.

**Symptom:** Under rule version 1, a node executed a call of that shared contract with the stock executable. After a restart with the
right executable, its shared lane stayed paused.

**Cause:** The executor and the catch-up took the name for a built-in one, so the marker and the flush did not wait for a certificate.

**Fix:** Under rule version 1, both treat the name like any other custom one.

**Tests:** `TestRejectionThatDependsOnTheBuildNamesTheContract`, `TestCommitmentIsACustomContractOnlyUnderRuleVersion1`.
