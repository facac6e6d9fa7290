# A paused node delayed a catch-up by minutes

**Found by** an independent model that tested the repairs of lost blocks.

**Symptom.** With a block that no node had, one paused node delayed a catch-up by 150 s.

**Cause.** The repair of a segment tries each copy first in turn, and opens every copy in each turn. Each opening waited 3 s for the paused node.

**Fix.** Within one list of copies, a node that has not responded fails at once. Each later step makes a new list, so one timeout excludes no node for long.
The nodes' inventories are also requested concurrently.

**Cost.** A paused node still costs three timeouts for each segment with a lost block.

**Test.** `TestCopyOfALostBlockDialsAnUnresponsiveNodeOnlyAFewTimes`.
