# A restore from a discarded ledger ignored the stored history

**Found by.** An independent model that tested the repair of the storage.

**Symptom.** A company that had joined from a snapshot could not be restored from `discarded-N` after its founder had left,
although `history/` was intact.

**Cause.** The command asked only other companies for the entries before the snapshot.

**Fix.** A rebuild first copies `history/` from the data directory that holds the discarded ledger, and uses the copy if it has
the snapshot's root. Opening the original could truncate it. The copy needs disk space until the command ends. The operator still
has to copy `history/` to the restored node.

**Test.** `TestDiscardedLedgerIsRestoredWithTheHistoryAfterTheFounderHasLeft`.
