# One lost block prevented a restore from a discarded ledger

**Found by:** a model that read the change that lets a restore use `discarded-N`.

**Symptom:** The restore failed if a sealed segment had a block without an intact copy, or if the state had lost the shared blocks that were
ordered but not executed. All other entries were then out of reach too.

**Cause:** The restore demanded every part, and read only that directory.

**Fix:** It keeps the damaged segment and reports it. The other nodes take that file as it is from their snapshot's source, since no write
begins before a majority has the ledger. Each repairs it if a copy appears. Lost shared blocks that have a marker come from the other companies,
verified by the marker's root. Later ones are dropped, and the agent fetches them again.

**Limit:** Lost records cannot be computed from a chain with a lost block, which may hold the only copy of their values.

**Tests:** `TestDiscardedStorageWithAnUnrepairableBlockCanBeRestored`, `TestDiscardedLedgerWithoutItsSpooledBlocksCanBeRestored`,
`TestRestoreFetchesOrDropsALostBlockThatHadNoMarkerAtTheFlush`.
