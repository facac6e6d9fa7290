# A snapshot with a lost block kept the other nodes from rebuilding

**Found by:** an independent model that tested the core.

**Symptom:** One node had a damaged block among its newest entries. The others had discarded their ledgers, and failed to copy its snapshot
indefinitely. Only their logs could have restored that block, so its records stayed unreadable.

**Cause:** A node took its discarded ledger back only if no node offered a snapshot.

**Fix:** It also does so if the offered snapshot lacks a block. That source's offer then no longer cancels the rebuild, but any other's does.

**Test:** `TestDiscardedStorageIsTakenBackIfTheOnlySnapshotLacksABlock`.
