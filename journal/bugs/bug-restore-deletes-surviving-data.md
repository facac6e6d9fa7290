# A restore deleted a surviving ledger

**Found by:** an independent model that tested backups, and one that followed leads in the core.

**Symptom:** A restore deleted `DATA/ledger.tmp`, even as its own source. A repetition after a kill deleted a `log` and
a `ledger` that the operator had moved back.

**Cause:** Both deletions went by a name, or by the presence of `setup-in-progress`, and neither proved that the restore
had created the directory.

**Fix:** A restore stages in a locked work directory with a marker, as `backup verify` does. A repetition moves what it
finds to `interrupted-setup-*`. Comparing generations was rejected: a survivor can have the generation of the
interrupted restore.

**Cost and limits:** The operator must delete `interrupted-setup-*`.

**Test:** `TestRestoreKeepsALedgerWithATemporaryName`, `TestRepeatedRestoreKeepsALedgerThatWasMovedBack`.
