# One flipped bit on each node made all nodes discard their ledgers

**Found by.** An independent model that tested the storage.

**Symptom.** A large request of increments read a damaged block during apply on every node. All discarded their ledgers, and none
served again.

**Cause.** Apply treated a failed read of the chain as damage of the state. The discarded ledgers then stayed unused, because
their state files were intact.

**Fix.** This entry covers the repair: such a ledger is [taken back](bug-transient-read-error-stops-company.md), with each damaged
block from the current or discarded ledger of any node.

**Test.** `TestIntactDiscardedStorageIsTakenBack`, `TestDiscardedStorageIsCompletedWithTheStateFilesOfAnother`.
