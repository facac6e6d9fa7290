# Shared reads that waited in an outage took every read slot

**Found by** an independent model that reviewed the fix of the call slots.

**How it showed.** A company was cut off, and 32,768 reads waited on one node for a shared position. It then refused reads of private records with
HTTP 429. On one `Multiplex` stream, reads of a container with an overdue offer delayed a record read by 3 s.

**Cause.** A read holds its slots while it waits for other companies. It can wait for a shared position, for the shared time, or for the certificate
of a slot in which a custom contract ran. In the last case, a page also holds one of the 64 scan slots and its memory. `linearizable` alone waits
only for the node's own company.

**Fix.** Private reads have 4,096 further read slots and 16 further scan slots. Other pages leave them 12 MiB of the pages' memory, and containers
leave them one of a stream's 8 queries. A read of a record is not private while its shared minimum position is ahead.

**Rejected.** Taking the reserve from the existing slots would have lowered a documented limit.

**Cost.** A node builds 10 shared JSON pages at once instead of 11, and 31 over gRPC instead of 34. The memory budget is unchanged.

**Not changed.** A read that waits for a certificate counts against the limit on processors for its lease of 2 ms or 100 ms, like any other.

**Tests.** `TestPrivateReadsAreAnsweredWhileSharedReadsWaitInAnOutage` runs both symptoms on real nodes. The case of the certificate was found by
reading, and only `TestBlockedSharedScansLeaveASlotAndMemoryToPrivatePages` covers it.
