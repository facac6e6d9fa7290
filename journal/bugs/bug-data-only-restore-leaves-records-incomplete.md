# A data-only restore left records incomplete

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** After `TRUNCATE` and a slow `pg_restore --data-only`, `records` had one of five rows for good.

**Cause.** The sink resumed from the restored cursor, and wrote into the empty table. The restore of that table then failed on the duplicate key, so its trigger never fired.

**Fix.** [A checksum](bug-data-only-restore-revives-released-hold.md) has replaced the triggers. The restore can still report duplicate keys, but the copy becomes right.

**Tests.** `TestSinkCompletesRecordsAfterItHasWrittenIntoAPartialRestore`.
