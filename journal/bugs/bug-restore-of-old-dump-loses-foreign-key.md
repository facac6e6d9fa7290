# The restore of an old dump lost a foreign key

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** `pg_restore` could not add a user's foreign key, because the running sink had emptied `containers`.

**Cause.** A restore adds foreign keys after the primary keys, so the sink saw no reason to [stage its copy](bug-sink-upgrade-deletes-referring-rows.md).

**Fix.** It stages every copy into tables that have rows, unless it may create no table. Cost: rows of a lost position stay until the copy is complete.

**Tests.** `TestCopyingAgainNeverDeletesARowThatStays`.
