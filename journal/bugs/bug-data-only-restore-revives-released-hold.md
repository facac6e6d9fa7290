# A data-only restore revives a released hold

**Found by** an independent model that tested the sink.

**Symptom.** After a restore with `--data-only --disable-triggers` under a running sink, a released hold stays under a current cursor.

**Cause.** The primary keys exist throughout and `reset_cursor` is disabled, so the sink resumes once `cursors` is loaded, and deletes the hold before its row is loaded.

**Fix.** The triggers are gone. Each write adds the hash of its new row to a checksum beside the cursor, and subtracts that of the old row, so no later write
hides a foreign change. A third connection scans the tables, and empties the cursor if the sums differ. Row counts would miss a restore of older rows
with the same keys. Cost: each write also reads and hashes the old row, the scans take up to 5% of one server core, and a large copy is repaired only after the next one.
Rows that a user's job or `AFTER` trigger deletes or edits come back.

**Tests.** `TestSinkRemovesAHoldThatARestoreAddsWithDisabledTriggers`, `TestSinkRepairsEachKindOfChangeToItsTables`, `TestOwnWritesAndAddedColumnsChangeNoChecksum`.
