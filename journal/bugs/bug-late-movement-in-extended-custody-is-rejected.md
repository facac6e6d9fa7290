# A late movement in a custody that a correction extends is rejected (open)

**Found by** an independent model that tested the custody fixes.

**Symptom.** A transfer's time is corrected to after its commit. `holder --at` names the giver in between, but the giver's movement
of that period is `not_holder`.

**Cause.** `recordLateMovement` compares the event time with the commit time of the transfer, which is all that its proof shows.

**Why it is open.** That outcome is frozen, and no field of the payload changes it, so the fix needs a new rule version. 0.4.0 rejected
the movement too, but also ignored the corrected time and named the wrong holder. That was worse, so its fix stays.

**Test.** `TestLateMovementCommitsInACustodyThatACorrectionExtends` is expected to fail.
