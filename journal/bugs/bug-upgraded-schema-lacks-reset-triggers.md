# An upgraded schema lacked the reset triggers

**Found by** an independent model that tested the sink.

**Symptom.** A restore into tables that 0.4.0 had created revived a released hold.

**Cause.** Only the creation of the tables installed `reset_cursor`.

**Fix.** The upgrade first installed it too. A second tester then showed that a restore of an old dump drops the triggers and keeps their function, which the
upgrade took for proof of them. [A checksum](bug-data-only-restore-revives-released-hold.md) has replaced them. Test: `TestSinkRepairsEachKindOfChangeToItsTables`.
