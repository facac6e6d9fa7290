# A lost block stopped repairs, restores and backups although they could go on

**Found by** two independent models, which tested the core and the restore, and by the model that read the code for similar faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a flipped bit in one node's log and one in another's segment, neither recovered without the third node. | At its start, a node truncated its unflushed blocks, which its log could no longer replay. | It keeps them in `truncated-blocks` until a flush covers them, and a catch-up reads that file. | `TestCopyUsesTheBlocksThatFollowedTheLastFlush` |
| One bit in the shared chain made `discarded-N` unusable. | The restore read only local copies. | It encodes the segment from the other companies' verified entries. | `TestRestoreFetchesLostBlocksOfTheSharedChain` |
| After the loss of a block, every backup failed. | The backup accepted no damaged segment. | It does so after each node has failed to supply the block, and records that for the restore. | `TestLostBlockPreventsNeitherABackupNorItsRestore` |
| A rebuild failed at each attempt on a damaged archive object that another node had intact. | Nothing repairs the ledger under construction. | The next attempt first repairs the segments that failed. | `TestRebuildReplacesADamagedArchiveObjectWithAnotherNodesSegment` |

An independent model that tested the storage found two faults in the first fix of the backup. One flag in `backup.json` made `verify` accept
any later damage, and a repeated `create` kept its own file of the segment, however much more that had lost. `create` now compares the intact
blocks of all copies, and records the digest of the file that has them all. A [later fix](bug-backup-with-lost-block-unusable-after-kill.md)
merges the copies if no single one has them all. Each run reads the damaged segment
from every node. The same test shows both faults.

**Cost.** A start after a crash copies the unflushed private blocks once, without a sync. `backup.json` has a new optional field, and 0.2.0
refuses such a backup as damaged. [Some cases remain](../limits-without-a-fix.md).
