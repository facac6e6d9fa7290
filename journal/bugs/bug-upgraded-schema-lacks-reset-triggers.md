# An upgraded schema lacked the reset triggers

**Found by** an independent model that tested the sink.

**Symptom.** A restore into tables that 0.4.0 had created revived a released hold.

**Cause.** Only the creation of the tables installed `reset_cursor`.

**Fix.** The upgrade from version 1 installs it too, if the role of the sink owns the tables and may create in the schema. Test: `TestUpgradeOfSchemaVersion1CreatesTheResetTriggers`.
