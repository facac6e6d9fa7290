# A movement behind an overtaken receive had the wrong giver

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** In one request, a `receive` without details took the container from a later holder, and the movement was for the earlier
one.

**Cause.** Only a `receive` with details named its giver.

**Fix.** The node also names the giver in a `receive` or an acceptance on which a movement's readers depend. A version on the movement
would fail it after any movement of the giver.

**Tests.** `TestMovementStaysOutOfACustodyWithAnotherGiver`.
