# A first base backup of a shared slow clock answered for earlier times

**Found by** the model that fixed the other clock steps, in a rerun of a tester's workload.

**Symptom.** The clock of a leader and of its archive was 2 hours slow during a base backup. Once that backup was the oldest, `--until` for a time in those hours restored later writes instead of failing.

**Cause.** The times of a first base backup's last writes were read only if the store's time contradicted the leader's.

**Fix.** Pruning keeps the previous base backup and the log while an earlier point has a later time. For a timeline's own first one, the writes are also read if the log's times skip the target. A write within the skipped period refuses it.

**Cost.** Such a base backup delays the pruning by one interval. A write of a fast leader in a first base backup refuses the times before its own if the company was idle across both.

**Tests.** `TestBaseBackupOfASharedSlowClockNeverBecomesTheFirst`, `TestFirstBaseBackupOfASharedSlowClockRestoresNoLaterWrite`, and `TestWriteOfAFastLeaderInTheFirstBaseBackupRefusesNoLaterTime`, which also passed before.
