# One lost block stopped the archive, base backups, the history index and a restore

**Found by** independent models that tested the storage. A first attempt was undone: after the archiver had skipped a segment, a new node's copy left it out too,
and an index that skipped a block listed 2,948 of 3,000 versions without an error.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No later segment was archived, so the disks filled up. | A catch-up took one archived segment as proof of all earlier ones. | It lists the archive, and copies each segment that is missing there. The archiver keeps a damaged segment local, and goes on. | `TestSegmentsAfterALostBlockAreArchived`, `TestCopyTakesADamagedSegmentButNotTheArchivedOnesAfterIt` |
| No base backup was made. | The same. | The base counts the segment as missing. The status says so, and pruning keeps an earlier base that can rebuild it. | `TestBaseBackupIsMadeDespiteALostBlock` |
| Every record's history failed, also a new record's. | The index could not describe a gap. | It stores its gaps. A list ends at one with a page token, whose page fails. The first list after a repair fills it. | `TestIndexIsBuiltPastALostBlock`, `TestListStopsAtAGapUntilItIsRepaired` |
| A ledger with a lost block in its active segment could not be restored. | That segment has no index of its blocks, so nothing after the damage could be read or copied. | The restore seals it, with zeros for the lost range. It is then an ordinary damaged segment. | `TestRestoreKeepsEachIntactBlockOfADamagedActiveSegment`, `e2e.TestCompanyIsRestoredAndListsHistoriesPastALostBlockOfItsActiveSegment` |
| Such a running company could make no backup, and no node could catch up. | The same. | When the leader's repair fails, it proposes a record at which all nodes seal the segment. A needless seal only shortens it. | `TestLedgerWithALostBlockInItsActiveSegmentCanBeCopied`, `e2e.TestLostBlockOfTheActiveSegmentStopsNeitherABackupNorACatchUp` |
| After a restart, one flipped bit made the rest of the active segment unreadable. | The start indexed the blocks only up to the first damage. | It also indexes the run of intact blocks that reaches the last flush. | `TestRestartKeepsTheBlocksAfterTheDamageReadable` |

**Rejected.** A node that sealed alone could no longer exchange blocks with the others. Uploading the damaged file could overwrite the intact object of another node, since not every store has conditional writes.

**Cost.** No history can be known to be complete while a block is lost, so its last page fails. A node of 0.4.0 would ignore a gap, and not know the seal record, so both wait for
apply rules 6. Such a node can also leave out the damaged segment when it copies a ledger; the others keep it.

**A regression.** An independent model that tested the fix found that no copy then finished while the archive was down, because it required the moved segments after
the damaged one. It now skips them if the source's earlier files are all damaged (`TestCopyInAnOutageSkipsTheSegmentsAfterADamagedOneButNotADeletedOne`).
A second one found that this also skipped an unarchived segment that only the source had lost, so it now skips none of them that another node has
(`TestCopyInAnOutageTakesASegmentThatOnlyItsSourceHasLost`).
