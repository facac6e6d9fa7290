# A healthy company changed its leader every 7 s while one voter was down and another silent

**Found by** an independent model that tested the fixes of access control.

**Cause.** A regression of the fix for a silent voter. The leader handed over for a link that no other node could have. As a follower it then
counted the silent voter again, and so dropped its defect.

**Fix.** Beyond a quorum of links, a missing one counts only if some node of that company answers. A follower keeps its defect until that link returns.

**Test.** `TestOnlyAMissingLinkThatAnotherLeaderCouldHaveIsNeeded`.
