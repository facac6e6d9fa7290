# One lost block kept a node from taking its ledger back

**Found by.** An independent model that read the repair of the storage.

**Symptom.** A node that had served with a damaged block in an old segment stayed down once it had discarded its ledger.

**Cause.** A copy required every block of every segment.

**Fix.** If no source completes a sealed segment, a node's catch-up keeps the local file, provided that its header and index are
intact. Reads of the block fail until a repair finds it, as before. Backups and restores
[accept such a segment too](bug-lost-blocks-stop-repairs-and-backups.md).

**Test.** `TestDiscardedStorageWithAnUnrepairableBlockIsTakenBack` and `TestDiscardedStorageWithAnUnrepairableBlockCanBeRestored`.
