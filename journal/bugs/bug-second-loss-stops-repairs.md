# A second loss stops the repair of other blocks

Two independent models that tested the repairs of lost blocks found these cases. Both need damage on every node, and are open. No fix was attempted.

| Case | Cause | A fix to try | Expected failure |
|---|---|---|---|
| Only a copy without an index has some block, and no later one. No node then repairs any block of that segment. | The merge rightly omits a block that no indexed copy confirms, but `WriteLeastDamagedSegment` still requires it. | Require only the confirmed blocks, and keep the other for the check before a removal. | `TestUnconfirmedBlockStopsNoRepairOfTheOthers` |
| One segment's file is lost for good. A restore from a directory then repairs no other listed segment. | The repairing attempt of `cloneLedger` fails at the lost file, and the plain copy that follows accepts every listed segment. | Let that attempt accept the lost file. | `TestRestoreRebuildsAListedSegmentBesideALostFile` |
