# One flipped bit on each node made every node discard its ledger

**Found by** an independent model that tested the storage.

**How it showed.** Each of three nodes had one flipped bit, in different segments. After a request of 10,000 increments all three discarded their
ledgers, and waited for each other for good.

**Cause.** Apply read the damaged block, and its error counted as damage of the whole ledger, although the segment could be repaired by itself. The
discarded ledgers then stayed unused, because their state files were intact.

**Fix.** The same as for [the archive outage](bug-archive-outage-increment-stops-all-nodes.md). The failed read starts the segment's repair, and apply
waits for it. When the node stops meanwhile, the error is the cancellation, which discards nothing. A ledger that was discarded in this way is
[taken back](bug-transient-read-error-stops-company.md), with each damaged block from the current or discarded ledger of any node.

**Tests.** `node.TestFailedEntryReadIsRepeatedAndNeverCondemnsTheLedger`, `TestIntactDiscardedStorageIsTakenBack` and
`TestDiscardedStorageIsCompletedWithTheStateFilesOfAnother`.
