# A late movement in a custody that a correction had extended was rejected

**Found by** an independent model that tested the custody fixes.

**Symptom.** A transfer's time was corrected to after its commit. `holder --at` named the giver in between, but the giver's movement of that
period was `not_holder`.

**Cause.** `recordLateMovement` compared the event time with the commit time of the transfer, which is all that its proof shows.

**Fix.** Under rule version 5 the confirmation stores the corrected time, and the later of both times is the bound. A correction from before
the upgrade has to be repeated.

**Tests.** `TestLateMovementCommitsInACustodyThatACorrectionExtends`, which is expected to fail under earlier rule versions.
