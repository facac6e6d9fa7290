# A removal was dated by the leader's wrong clock

**Found by:** an independent model that tested clocks, and one that read the journal.

**Symptom:** Under a fast clock, the name was refused until the false time, even after a renewal. Under a slow one, a
recent certificate stayed valid for messages.

**Cause:** The time was the leader's, bounded only by its own certificate.

**Fix:** It is the median of the nodes' last reported clocks, and follows the certificate of every peer that has
connected.

**Cost and limits:** Two clocks needed [another fix](bug-removal-dated-by-one-of-two-clocks.md). Removal times that
are stored stay as they are.

**Test:** `TestRemovalIsNotDatedByAWrongLeaderClock`.
