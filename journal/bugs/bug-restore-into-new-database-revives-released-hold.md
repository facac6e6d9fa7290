# A restore into a new database revived a released hold

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** After `pg_restore` into a recreated database, a running sink's copy showed a released hold for good.

**Cause.** Since its idle check, the sink recreated and filled the tables at once. The restore added old rows to them, but could not replace the cursor.

**Fix.** A running sink leaves missing tables to a restore for a minute in a new database, and for a second in the same one. Rows that anyone else adds
reset the cursor, first by a trigger and now by [a checksum](bug-data-only-restore-revives-released-hold.md), and a sink with an empty cursor clears its tables. So a later restore reports
existing tables, but the copy becomes right. Cost: a new, empty database is filled one to two minutes later.

**Tests.** `TestSinkRemovesRowsThatARestoreAddsToItsTables`.
