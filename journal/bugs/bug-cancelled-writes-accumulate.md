# The pending writes of cancelled calls had no limit

**Found by** an independent model that tested [the fix of cancelled calls](bug-cancelled-calls-close-their-connection.md).

**How it showed.** In an outage of the other companies, in three ways. That fix caused the first, which no release has.

- 2,000 callers cancelled and retried their remarks. The node grew to 2.4 GiB, and refused governance.
- Cancelled imports took all 4,096 handlers of their connection, and so blocked its private writes.
- Cancelled HTTP/1 writes took every connection slot.

**Cause.** A write stays pending until its timeout, while its client is free to send the next one.

**Fix.** The node counts such writes. Above 2,048, or half of its connection limit if that is less, it refuses ordinary shared writes and imports.
All three reproductions now pass, the first with 1,159 MiB. With the tester's costliest requests added, the peak fell from 4.6 GiB to 2.9 GiB.

**Rejected.** An import that returned at once would let its retry overlap its pending write.

**Cost.** In an outage, one client's cancellations can make the node refuse other clients' shared writes, for up to a minute after the last one.

**Incomplete.** This limit missed [`Multiplex` streams](bug-writes-of-ended-streams-accumulate.md) and [late cancellations of imports](bug-late-cancelled-imports-block-their-connection.md).

**Test.** `TestPendingWritesOfCancelledCallsAreLimited`.
