# The headers of open calls were in no budget

**Found by** an independent model that tested the clients. 65,000 idle streams with a header of 60 KB each took a node past 4 GiB. It also suspected the
routes that need no credential. There, an HTTP/2 client that granted no flow control window kept 250 requests on each connection, and none was counted.

**Cause.** gRPC and `net/http` keep a call's headers until it ends. `net/http` also waits for the client after the handler has returned, if the
response fits its buffer.

**Fix.** A call's headers beyond 2 KiB are charged to a part of 16 MiB. Every HTTP request passes one admission before it is routed. One that is not a call
is charged to a part of 8 MiB, except for one on each connection, so health checks cannot be kept out. An HTTP/2 response is flushed before its charge ends.
Both parts come out of that for arriving requests. We rejected charging that part itself, because idle streams would then get uploads disconnected.
A small HTTP/2 response now takes one more frame, and has no `Content-Length`.

**Not covered.** The fixed cost of a connection or an open call, such as its goroutines, is bounded by their counts and not by the budget.

**Tests.** `TestLargeHeadersAreChargedUntilTheirCallEnds`, `TestUnreadResponsesWithoutACredentialAreBounded`.
