# Readers of a long history aborted each other

**Found by** an independent model that tested the clients. Another company offered a container with 95,000 movements and a retraction. With 12 readers,
2 of 583 lists of offers succeeded. It also noted that nothing bounded the sum of the histories that one page of containers reads.

**Cause.** Each query grew its reservation in steps and gave up at the first failure, so a new query could always take the last bytes from an almost finished one.

**Fix.** The query with the oldest reservation waits for room, for up to 10 s, and meanwhile no other gets any. The younger ones are still refused, because
waiting with memory in hand would deadlock. A page of containers ends once it has read about 100,000 entries or 64 MiB.

**Tests.** `TestOldestQueryGetsTheMemoryOfAYoungerOne`, `TestPageOfContainersEndsAfterLongHistories`.
