# Cancelled streams kept their unread frames outside the memory budget

**Found by** an independent model that reviewed safety. It noted that a client could lower the estimate of gRPC's buffers. That estimate was since
[replaced by a count](../request-memory.md), and a check of the count found this way to lower it.

**How it showed.** During an outage of the other companies, a client opened 600 `Multiplex` streams in turn. On each it sent one shared write, left
large replies unread, sent a further 4 MB, and cancelled. The node grew to 2.8 GB in 49 s, and to 0.25 GB without the writes.

**Cause.** The receive budget forgets a stream when it ends. The callback of the pending write still referred to the stream, and so to its unread frames,
for up to a minute.

**Fix.** The callback reaches its stream through a pointer that the handler clears when it returns. After 600 such streams the node now had 0.8 GB.

**Cost.** One atomic load for each write.

**Test.** `TestCancelledCallsWithPendingWritesReleaseTheirResources`.
