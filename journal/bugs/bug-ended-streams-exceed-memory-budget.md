# Streams that the node had ended kept unread frames outside the memory budget

**Found by** an independent model that tested the fixes of cancelled calls.

**How it showed.** On each of 1,500 `Multiplex` streams, a client left a reply of 70 kB unread, sent a malformed frame, and then 3 MiB more. The node grew to 4.7 GiB.

**Cause.** The receive budget forgot a stream when its handler returned. gRPC keeps the stream, and buffers its data, while its trailers wait behind an unread reply.

**Fix.** A stream stays charged until its call has ended and its messages are sent or dropped, or its connection is closed. The same client now takes the node to 541 MiB.

**Cost.** A few atomic operations for each response.

**Test.** `TestEndedStreamIsChargedWhileItsResponseIsUnsent`.
