# In an archive outage, a lost segment passed for an archived one

**Found by** independent models that tested the repairs of lost blocks.

**Cause.** A node keeps no record of what it has moved to the archive, so without the archive a lost file and a moved one look alike.

| Symptom | Fix | Test |
|---|---|---|
| A catch-up or `backup create` omitted the oldest segments that its source had lost before their upload. Replacing the other disks then lost them. The same happened if only the listing failed. | In an outage, a copy takes each segment of which any node has a file. | `TestCopyInAnOutageTakesASegmentThatOnlyItsSourceHasLost`, `TestReplacingEveryNodeInAnOutageKeepsEachSegmentThatOneHad` |
| A running node answered 503 for such a segment until the outage ended, although its peers had it. A copy also missed a segment whose only holder was down. | Each minute of an outage, a node lists its peers' files, and repairs each segment that it has neither on disk nor in its cache of archived indexes. | `TestNodeInAnOutageFetchesASegmentWhoseHolderWasDownDuringItsCopy` |

Such a copy can have a file before a gap, which the next copy would have taken for a loss, and waited. It now waits only while some node does not respond
(`TestCopyInAnOutageFailsIfAStoppedNodeMayHaveADeletedSegment`).

**A regression.** An independent model that tested the fix found that `backup create` then counted an archived segment as lost, if a node's file of it had no block. Only the archive's
response proves a loss now (`TestBackupInAnOutageCountsNoSegmentAsLostWhoseOnlyFileHasNoBlock`). A partly damaged file is still kept and listed, since it may be the only copy.

**Rejected.** A limit on the extra bytes would bring the loss back above it. Marking the extra files as requested copies hides them from the inventory, and so from the next copy.
Waiting for every node would leave a company of three without a majority while one is down.

**Cost.** In an outage, a copy is as large as the files of all nodes together, so a node with a larger `local_size` can fill a new node's disk until the archive returns.
That was already so if that node was the source. A running node whose `archive-cache` was deleted fetches them too. Each node with archived segments sends one more lookup a minute for each chain.
