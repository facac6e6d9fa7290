# The only ledger to rebuild was on a node without a log

**Found by.** An independent model that tested the repair of the storage.

**Symptom.** Two nodes had lost their manifests. The third had one, but had lost its log and a state file. The company stayed
down.

**Cause.** A node without a log restores nothing until a leader adds it, which a leader without a state does not do. The other
nodes started a rebuild only from a manifest of their own.

**Fix.** A node that has no usable discarded ledger completes one of another node. The list of a node's ledgers now says which are
discarded and not known to be wrong; no release has that message. Each failed restore of such a node costs one more request to
each source. We rejected a restore on the node without a log, because it does not know which index the company needs.

**Test.** `TestNodeWithoutALedgerRebuildsTheDiscardedOneOfAnother`.
