# A pending custody request existed only in one node's memory

**Found by** an independent model that compared the fixes with release 0.2.0.

**Symptom.** During an outage, a handoff with details or a past event time was answered `PENDING`. The company's other nodes did not
know its id, and after a restart of the first node it never committed.

**Cause.** Such a request waits for a confirmation before its readers, keys and bounds are chosen. Until then it cannot enter the outbox,
and the company log had no other form for it.

**Fix.** After half its timeout, and at most 1 s, a waiting request enters the company log as its client sent it. It reserves its id there,
every node reports it, and every node holds back later requests for its containers. The node that received it and the leader both prepare
it after a confirmation, and the log admits the first result. A request that turns out to be invalid is removed before it is refused.

We rejected preparing it from the node's last view, because a rejected entry keeps its ciphertext, so no check in the contract could
undo a wrong reader. We also rejected refusing it, which would stop writes on links whose round exceeds the timeout.

It costs two new records and version 4 of the rules of apply and of the log lane's metadata. Until all nodes of a company run this release, the
request still waits in memory. A restore drops the deferred requests of its backup [only under rule version 2](bug-restore-drops-deferred-request.md).

**Tests.** `TestPendingHandoffWithAPastEventTimeIsReplicated`, `TestPendingRequestsKeepTheirOrderAcrossNodes`,
`TestInvalidPendingRequestBlocksNoLaterOne`, `TestDeferredRequestReservesItsIDUntilItIsPrepared`.
