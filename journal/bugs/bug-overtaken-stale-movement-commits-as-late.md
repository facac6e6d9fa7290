# An overtaken stale movement committed as a late one

**Found by** an independent model that tested the custody fixes.

**Symptom.** In the draft of rule version 3, a holder's movement from before its custody committed if the holder's own
transfer overtook it.

**Cause.** The node attaches an earliest time both to reject a stale movement and to mark a late one, and the contract took
any such time for the mark.

**Fix.** A field of its own, the distance to its transfer, marks a late movement.

**Tests.** `TestOvertakenMovementWithABoundIsNoLateMovement`.
