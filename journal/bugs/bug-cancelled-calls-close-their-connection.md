# Cancelled calls closed or blocked their connection

**Found by** an independent model that tested the limits. It saw one connection close, and did not find the cause.

**How it showed.** In two ways.

- Sixteen callers cancelled 50,782 page reads of a test server at random times. Thirteen calls failed with `UNAVAILABLE`, and 13 responses still held
  their memory after all calls had ended.
- During an outage of the other companies, a client cancelled 4,200 pending registrations. The next record read on that connection took 60 s.

**Causes.**

- gRPC does not free a message whose stream is reset between its check of the stream and its queueing of the message (`loopyWriter.preprocessData` in
  1.85.0). The reservation then counted as an unread response, so the node closed the connection as soon as the pool was full.
- `Submit` waited for its outcome after a cancellation. gRPC stops reading a connection that has 4,096 running handlers. `net/http` has a like limit for HTTP/2.

**Fix.** A response's memory is released if its call is cancelled by the time gRPC has queued it. A cancelled `Submit` over gRPC or HTTP/2 returns at once.
Its request goes on, and holds its memory until the outcome or the timeout. HTTP/1 still waits, because a client that has closed only its sending side can read the answer.

Now 67,149 such page reads left no reservation and no failure, and the record read took 1 s, which is when the client cancelled.

**Cost.** Such requests then [needed a limit](bug-cancelled-writes-accumulate.md). It was not benchmarked.

**Tests.** `TestResponseIsReleasedIfItsCallIsCancelledWhileItIsQueued`, `TestCancelledCallsWithPendingWritesReleaseTheirResources`.
