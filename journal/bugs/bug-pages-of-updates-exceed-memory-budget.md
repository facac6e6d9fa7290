# Pages of updates took many times their reservation

**Found by** an independent model that tested the clients. Concurrent `ListEntries` calls over updates of 1,000 small puts took a node to 3.2 GiB.

**Cause.** A page ended by its encoded size. A put of under 10 bytes takes over 100 as a message.

**Fix.** Each clause of an update counts 128 bytes towards the size of a page of entries, so such pages are shorter.

**Test.** `TestPageOfEntriesCountsTheClausesOfUpdates`.
