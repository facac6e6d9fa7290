# Copying again erased added columns

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** The upgrade, or one edited row, emptied every column that a user had added.

**Cause.** Only a foreign key made the sink [stage its copy](bug-sink-upgrade-deletes-referring-rows.md).

**Fix.** An added column does too.

**Tests.** `TestCopyingAgainKeepsTheValuesOfAddedColumns`.
