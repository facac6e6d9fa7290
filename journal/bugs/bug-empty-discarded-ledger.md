# A catch-up left an empty discarded ledger

**Found by.** An independent model that read the repair of the storage.

**Symptom.** The directory with the highest number held nothing. `backup writes` printed nothing for it and succeeded, and a
restore from it failed.

**Cause.** A node runs on an empty ledger until its copy is complete, and the installation discarded that one like any other.

**Fix.** The installation removes a ledger that has an intact manifest and no entry. `backup writes` fails on such a ledger, and
the manual says which directory to use.

**Test.** `TestTakeBackLeavesNoEmptyDiscardedStorage`.
