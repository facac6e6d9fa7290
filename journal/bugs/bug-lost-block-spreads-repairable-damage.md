# In a segment with a lost block, other damage was never repaired, and spread

**Found by** an independent model that tested the [fixes for a lost block](bug-lost-block-stops-archive-index-and-restore.md).

**Symptom.** All nodes lacked one block, and one node a second block. It never repaired that, and after each disk had been replaced, no node had it. In an early
sealed segment, the intact blocks between the two stayed unreadable too.

**Cause.** A repair is verified against the root, so it is all or nothing. A catch-up took the source's file as it was, and relied on that repair.

**Fix.** A catch-up merges all copies, as a backup does. So does a failed repair, which keeps the result if it makes more blocks readable and none fewer.
The merge indexes each intact block anew. A restore seals a segment with the same code.

A second independent model found that the merge ignored every copy with a lost header or without an index, such as the active file of a returning node. It now
needs no header. A copy without an index may be of a diverged ledger, so it counts up to its last block that equals one of an indexed copy.

**Cost.** A merge reads the segment from every node, so it follows only the failed repairs 1, 2, 4 and so on, and then every 128th. Until the segment is whole,
only their checksums and their copies' indexes verify the merged blocks.

**Tests.** `catchup.TestLostBlockStopsNoRepairOfTheOtherBlocksAndSpreadsNoDamage` and `TestMergeUsesCopiesWithoutAHeaderOrAnIndexButNoneWithOtherEntries`.
