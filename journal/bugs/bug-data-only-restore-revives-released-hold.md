# A data-only restore revives a released hold

**Found by** an independent model that tested the sink.

**Symptom.** After a restore with `--data-only --disable-triggers` under a running sink, a released hold stays under a current cursor.

**Cause.** The primary keys exist throughout and `reset_cursor` is disabled, so the sink resumes once `cursors` is loaded, and deletes the hold before its row is loaded.

**Still open.** Test, expected to fail: `TestSinkRemovesAHoldThatARestoreAddsWithDisabledTriggers`. Copying again after a missing cursor row would not suffice: the restore can load `holds` after that copy. Stop the sink during such a restore.
