# Another company's movements made each read of a container take 300 MB

**Found by** an independent model that tested access and limits.

**How it showed.** A holder corrected one movement and sent 99,000 more. At another company, 32 concurrent reads of that container took a node past 4.5 GiB.
With a proof of 65 kB in each movement, one read did.

**Cause.** Every route that interprets a history built a projection of up to 100,000 entries, of any size, outside the memory budget. The read-ahead kept every
entry too, and a page of the DCSA feed every projection.

**Fix.** A projection of over 256 KiB reserves its memory as it grows, from 128 MiB that all queries share, and is refused if there is none. That happens where
the projection is built, so it covers reads, the preparation of writes and imports. It ends at 64 MiB of payloads. The read-ahead keeps 2 MiB, and a DCSA page ends
at 8 MiB of projections. The same 32 reads now take the node to 510 MiB.

Waiting for the memory was rejected: projections that have grown halfway would wait for each other.

**Cost.** The 128 MiB come from pages and receipts, so fewer pages are built at once. One longest history runs at a time, and it can take about 70 MiB more
than it has reserved. While it runs, other reads of over about 150 entries get `RESOURCE_EXHAUSTED`.

**Tests.** `custody.TestLongProjectionReservesItsMemoryAndStopsAtARefusal` and `TestProjectionOfLargeEntriesEndsAtItsByteLimit`.
