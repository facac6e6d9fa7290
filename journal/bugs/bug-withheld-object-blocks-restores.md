# An object that the store withheld blocked every restore

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** With one flipped bit in a base backup on SeaweedFS, `backup list` and each restore failed, and the leader
took no further base backup.

**Cause:** A store that verifies checksums ends the response without its body. That counted as an outage, so nothing
fell back to an earlier base backup.

**Fix:** A backup object counts as corrupt if its download makes no progress both before and after the store has served
another object. The same holds for a segment, which was at first left out because each failing read of a client would have listed the whole
archive. That listing now ends after 64 objects.

**Test:** `TestWithheldObjectIsDamagedOnlyWhileOthersAreServed`, `TestWithheldSegmentIsDamaged`.
