# A full archive was never pruned

**Found by:** an independent model that tested backups.

**Symptom:** The backup stayed down for good, even with a shorter retention.

**Cause:** Only a successful upload led to pruning, and the store's time advanced only with uploads.

**Fix:** Pruning follows a failure too. The monotonic clock advances the store's last time. After a gap, the leader
prunes the timeline that its own lineages continue. A failed base backup deletes its copies of the active segments.

**Cost and limits:** While uploads fail, the leader lists the archive each minute.

**Test:** `TestFullArchiveIsPruned`.
