# A second loss stopped the repair of other blocks

**Found by** independent models that tested the repairs of lost blocks. Each case needs damage on every node.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Only a copy without an index had some block, and no later one. No node then repaired any block of that segment. | The merge omitted the unconfirmed block, but its caller still required it. | One scan of each copy decides both what is merged and what is required. | `TestUnconfirmedBlockStopsNoRepairOfTheOthers` |
| With one lost block and the index damaged on all nodes, the whole segment was unreadable. | Only an index could show that a copy belongs to the chain. | The next segment's header has the tree's right edge at this one's end. A block counts if its copy has those nodes above it. | `TestSegmentWithoutAnIndexOnAnyNodeIsReadableBesideItsLostBlocks` |
| With one file lost for good, a restore from a directory repaired no other listed segment. | Its repairing attempt accepted no loss. | It accepts what the plain copy would. | `TestRestoreRebuildsAListedSegmentBesideALostFile` |
| The same, if the repair changed a file that stayed damaged. | The new digest was not listed. | The digest is that of the backup's file. | `TestCloneAcceptsAListedSegmentThatItsRepairHasChanged` |
| A ledger that had diverged in one entry could supply that entry (from reading the code). | Any later block with equal entries confirmed it. | A block of a copy without an index counts only if tree nodes that cover all its entries equal known ones. | `TestMergeTakesNoBlockOfALedgerThatHasDivergedInOneEntry` |

A node's own unconfirmed blocks stay in the merged file, where the index does not locate them, so a later full repair can use them
(`TestBlocksThatNoTreeNodeConfirmsStayAvailableToAFullRepair`). Trusting them instead could serve the entries of a discarded ledger of another generation.

**Cost.** If every index is lost, and one of the few blocks in which a node of that edge ends, the blocks below that node stay unreadable
(`TestSegmentWithoutAnIndexIsReadableBeforeALostBlockThatEndsATreeNode`). No remaining hash can then tell them from those of a diverged ledger.
A merge holds one segment's blocks in memory, and
downloads each copy once instead of three times.
