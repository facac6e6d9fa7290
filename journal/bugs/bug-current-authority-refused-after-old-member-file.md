# A company's current CA was refused after its old member file was approved

**Found by:** an independent model that tested the refusal of replaced CAs.

**Symptom:** During a CA rotation, the others approved the member file from before it, which cut the company off. Its current file was then
refused, so it needed another whole rotation.

**Cause:** Each CA that left a company's list counted as replaced, also the newer one of a rotation in progress.

**Fix:** A change that reverts the last change of a company's CAs retires none, in the command line and under rule version 3. Refusing the
old file was rejected, because it is also the way to abandon a rotation. So a CA that was withdrawn in this way can be approved again.

**Test:** `TestAuthorityThatAnOldMemberFileDroppedIsAcceptedAgain` and `TestRevertedRotationRetiresNoAuthority`.
