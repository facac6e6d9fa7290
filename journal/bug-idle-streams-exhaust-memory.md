# Idle streams and incomplete headers were in no budget

**Found by** an independent model that tested the limits.

**How it showed.** 65,000 idle streams took 1.8 GiB beyond the memory budget, and locked out the administrator. Each connection could also
hold the headers of a request that it never completed.

**Cause.** Only the number of calls was limited, and headers were charged once `net/http` or gRPC had passed them on.

**Fix.** A call is charged 20 KiB; an idle stream was measured at 16 KiB of live heap and stacks. 65,536 calls would take nearly the whole budget,
so the limit is now 16,384, one for each connection. Further slots are for connections without a call, and the last for administrators.
Calls share 568 MiB with pages, receipts and imports, which had 584. The other 16 MiB are for large headers that are arriving. To count those,
the node ends TLS below `net/http`, and limits HTTP/2 frames to 16 KiB, as gRPC does.

**Rejected.** A fixed part for calls would have shrunk other parts for every node. Counting encrypted bytes cannot tell headers from a handshake or a body.

**Cost.** With thousands of open calls, fewer receipts and imports run at once. The fixed cost of a connection, which includes what one
buffer of headers becomes, is bounded by the number of connections.

**Tests.** Those in `server/shared_memory_test.go`.
