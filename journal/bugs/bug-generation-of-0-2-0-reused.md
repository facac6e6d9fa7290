# A generation that a restore of 0.2.0 had used ran again

**Found by:** an independent model that tested storage and restores.

**Symptom:** After an upgrade, a second restore with that generation reached no other company. Its node ran on beside three witnesses
that held the first claim, so one position named two writes.

**Cause:** 0.2.0 stored no restore time, and a claim without one was never a rival. The exception existed because a node that had not yet
learned the time from the first node also claimed without it.

**Fix:** Such a claim is a rival, and counts as the earliest restore. A node claims without a time only if all other members lack it too, or
have been absent for a minute, and none lists a retired key. A witness still lets a claim with a time replace one without, for nodes of the
first version of the service. Later nodes query in every round, so they never cause that replacement.

**Test:** `TestOrderOfClaimsDecidesWhichRestoreStops`.
