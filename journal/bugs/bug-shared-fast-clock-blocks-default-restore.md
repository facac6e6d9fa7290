# After a fast clock that the archive shared, pruning made the default restore fail

**Found by** an independent model that tested backups.

**Symptom.** The clock of a node and of its directory archive was 10 days ahead for 3 s. After the retention, a restore reported a missing object, although none was needed.

**Cause.** Pruning kept the log object of that moment, because neither of its times had expired, and deleted its neighbors. The restore took it for a later write.

**Fix.** An object that leads to the oldest retained base backup expires by its position. Those are deleted first and in order, so that an interrupted run still finds the others by their names.

**Test.** `TestObjectOfASharedFastClockExpiresWithItsNeighbors`.
