# Concurrent calls of `GetRequest` used memory without a bound

**Found by** an independent model that tested access and limits.

**How it showed.** 900 concurrent calls for one request of 15 MB took a node past 4.5 GiB.

**Cause.** The outcomes were read from the chain between two limited queries, in chunks of 4 MiB, by every call at once. A repeated request took the same route.

**Fix.** That read waits for one of four slots. It waits, and is not refused, because an outcome must always be retrievable. At first it
[shared the memory of long histories](bug-get-request-blocked-by-long-query.md).

**Test.** `service.TestOutcomesAreReadInSlotsOfTheirOwn`.
