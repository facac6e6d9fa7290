# A slow clock that the archive shared got retained backups deleted

**Found by** an independent model that tested backups with random clock steps; a test confirmed it.

**Symptom.** After the clock of a leader and of its directory archive had been days behind for a moment, times within the retention could no longer be restored.

**Cause.** The leader took a base backup in that moment. Both its times had expired, so pruning dropped everything before it.

**Fix.** A base backup has not expired while both clocks date an earlier point of its log between the cutoff and the present.

**Cost.** A shared fast clock can keep expired objects for up to one more retention.

**Test.** `TestBaseBackupOfASharedSlowClockExpiresNoRetainedTime`.
