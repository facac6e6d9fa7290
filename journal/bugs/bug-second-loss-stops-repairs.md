# A second loss stopped the repair of other blocks

**Found by** independent models that tested the repairs of lost blocks. Each case needs damage on every node.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Only a copy without an index had some block, and no later one. No node then repaired any block of that segment. | The merge omitted the unconfirmed block, but its caller still required it. | One scan of each copy decides both what is merged and what is required. | `TestUnconfirmedBlockStopsNoRepairOfTheOthers` |
| With one lost block and the index damaged on all nodes, the whole segment was unreadable. | Only an index could show that a copy belongs to the chain. | The next segment's header has the tree's right edge at this one's end. A copy counts up to its last node that equals one of those. | `TestSegmentWithoutAnIndexOnAnyNodeIsReadableBesideItsLostBlocks` |
| With one file lost for good, a restore from a directory repaired no other listed segment. | Its repairing attempt accepted no loss. | It accepts what the plain copy would. | `TestRestoreRebuildsAListedSegmentBesideALostFile` |
| The same, if the repair changed a file that stayed damaged. | The new digest was not listed. | The digest is that of the backup's file. | `TestCloneAcceptsAListedSegmentThatItsRepairHasChanged` |
| A ledger that had diverged in one entry could supply that entry (from reading the code). | Any later block with equal entries confirmed it. | The tree nodes over the block are compared too, also through their parents, and one that differs excludes it. | `TestMergeTakesNoBlockOfALedgerThatHasDivergedInOneEntry` |

A node's own unconfirmed blocks stay in the merged file, where the index does not locate them, so a later full repair can use them
(`TestBlocksThatNoTreeNodeConfirmsStayAvailableToAFullRepair`). Trusting them instead could serve the entries of a discarded ledger of another generation.

**A failed attempt.** We first required matching nodes over every entry of such a block. An independent model that tested it showed that a truncated copy then supplied no block at 2 of 7
alignments (`TestTruncatedCopySuppliesABlockAtEachAlignment`). Truncation is far likelier than a ledger that diverges in one entry only, so a block that no node can check counts if a
later one matches. Both [remaining cases](../limits-without-a-fix.md) have a test.

**Cost.** A merge holds one segment's blocks in memory, and
downloads each copy once instead of three times.
