# The pending writes of ended streams had no limit

**Found by** an independent model that tested [the limit on cancelled writes](bug-cancelled-writes-accumulate.md).

**How it showed.** In an outage of the other companies, a client resent 2,000 remarks on a new `Multiplex` stream every 700 ms, and cancelled the old one.
After 38 s the node had used 1,689 MiB, and refused governance.

**Cause.** That limit counted only `Submit` and `Import`, so the retries filled the memory of shared writes.

**Fix.** The node counts the pending writes of ended streams, and refuses ordinary shared writes and imports above 8,192. The same case then
peaked at 466 MiB, and governance was admitted. The limit is higher than that of calls, because one reconnection can leave thousands of writes.

**Cost.** In an outage, one client's ended streams can make the node refuse other clients' shared writes for up to a minute. Each write of a stream takes two
more atomic additions, which was not benchmarked. Private writes count too. On a busy machine without an outage, cancelled streams of 60,000 puts made a node refuse
0 to 616 of about 2,700 shared writes in five runs.

**Tests.** `TestCancelledCallsWithPendingWritesReleaseTheirResources`, `TestWritesOfAStreamCountFromItsEndUntilTheyFinish`.
