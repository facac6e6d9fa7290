# A leader with a replaced disk left a gap that other nodes could fill

**Found by:** an independent model that tested the operator's tools.

**Symptom:** If such a node led when an outage of the archive ended, the times of the outage could never be restored,
although the other nodes had that log.

**Cause:** The leader began a new timeline, and the followers took its objects for the end of an unbroken log.

**Fix:** Each lookup of the archived point checks that the objects are contiguous, and uploads what the node has in
between. Asking the other nodes was rejected: it needs a protocol, and they may be down then. A leader also uploads the
log up to a base backup first, which otherwise was briefly a timeline of its own.

**Cost and limits:** The gap lasts until a follower's next poll, up to 10 s.

**Test:** `TestFollowerUploadsTheEntriesThatTheLeaderLacks`, `TestNewBaseBackupIsNoTimelineOfItsOwn`.
