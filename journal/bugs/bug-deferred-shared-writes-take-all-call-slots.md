# Deferred shared writes and their retries took every call slot

**Found by** an independent model that tested the core.

**How it showed.** Two of four companies were down, and one node got 67,000 registrations, one in five with details. It then refused private
writes, record reads and its status with HTTP 429. So it did after 67,000 retries of one deferred request.

**Cause.** [The first fix](bug-pending-shared-writes-take-all-call-slots.md) counted only requests in the service. A call also holds its slot while it
waits in the preparer, behind its first attempt, or for a shared position, a certificate, an anchor or the shared time. Those limits were separate or absent.

**Fix.** The server compares the number of all open calls with a limit before it starts a call that can wait for other companies. The limit is
61,440 for shared writes, with or without linked writes, and for imports. It is 63,488 for governance, for a wait for a shared position, and for
reads other than those of private state by key, so a bulk load does not exclude these. At least 2,048 slots remain.

**Rejected.** A count of shared submissions would not bound their sum with the waiting reads.

**Cost.** The limits also apply within `Multiplex` streams, and when private calls hold the slots.

**Not limited.** A status call waits for the shared lane for at most 500 ms. A private write with a holder condition waits only for its own
company's execution.

**Test.** `TestCallsThatCanWaitForOtherCompaniesLeaveCallSlots`. In both reproductions, every private call now succeeds.
