# One lost block kept a node from taking its ledger back

**Found by.** An independent model that read the repair of the storage.

**Symptom.** A node that had served with a damaged block in an old segment stayed down once it had discarded its ledger.

**Cause.** A copy required every block of every segment.

**Fix.** If no source completes a sealed segment, a node's catch-up keeps the local file, provided that its header and index are
intact. Reads of the block fail until a repair finds it, as before. A backup still requires every block, and so does a restore
from a discarded ledger, since the company's other nodes could not copy the result.

**Test.** `TestDiscardedStorageWithAnUnrepairableBlockIsTakenBack`. `TestDiscardedStorageWithAnUnrepairableBlockCanBeRestored` is
expected to fail.
