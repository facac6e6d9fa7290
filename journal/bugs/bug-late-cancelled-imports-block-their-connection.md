# Imports that were cancelled late blocked their connection

**Found by** an independent model that tested [the limit on cancelled writes](bug-cancelled-writes-accumulate.md).

**How it showed.** In an outage of the other companies, one connection started 250 imports a second, and cancelled each after 12 s. From 17 s on, its private puts timed out.

**Cause.** Open and cancelled imports share a connection's 4,096 handlers, but only the cancelled ones counted against the limit of 2,048.

**Fix.** A connection with a running import admits ordinary shared writes and imports only while its open calls and its running imports add up to at most 3,584.
No put then failed in the same case. A first attempt compared only the open calls, and failed, because a cancellation ends the call before its handler returns.

The same tester closed HTTP/1 writes after 25 s, which filled the connection slots in the same way. While any cancelled write is pending, the node now
refuses ordinary shared writes if over 7/8 of those slots have a call.

**Cost.** An open import counts twice, so one connection can have 1,792 of them.

**Tests.** `TestCancelledWritesLeaveConnectionsForPrivateWrites`, `TestConnectionWithAnImportKeepsHandlersForPrivateWrites`.
