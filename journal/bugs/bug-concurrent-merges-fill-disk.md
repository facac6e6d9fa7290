# Concurrent merges filled the disk

**Found by.** An independent model that tested the storage.

**Symptom.** Merges had waited for room. When some was freed, four started at once, and the node exited at each start.

**Cause.** Each job could use half of the free space, whatever the others had yet to write. A purge of expired ids ignored the
free space.

**Fix.** A job reserves its output, and the room excludes those reservations and `storage.disk_reserve`. A purge must fit too, but
may use the reserve, because it frees space. Below the reserve, runs are no longer merged, so reads get slower there.

**Test.** `TestConcurrentMergesTogetherLeaveTheReserveFree`.
