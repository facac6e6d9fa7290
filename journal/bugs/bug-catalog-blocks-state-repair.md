# A damaged catalog record blocked the repair of a company

**Found by.** An independent model that tested the storage.

**Symptom.** Two nodes had lost a state file. The third could not offer a snapshot, because one bit of its catalog had flipped,
and could not repair that either.

**Cause.** A record came only from another node's current ledger, and those were empty. A missing `private/` or `shared/`
directory also discarded a ledger whose state was intact.

**Fix.** A node [derives the record](bug-catalog-not-repaired-from-archive.md), or takes it from a discarded ledger of any node.
The same applies to the catalog of a discarded ledger that it takes back. A missing chain directory is created and repaired.

**Test.** `TestMissingChainDirectoryIsRepairedFromADiscardedStorage`, `TestDiscardedStorageWithoutCatalogsIsTakenBack`.
