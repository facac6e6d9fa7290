# An import's queries refused each other's memory

**Found by** an independent model that tested the fixes of the memory limits.

**How it showed.** An overlapping file for 128 containers with 300 movements each failed in every attempt on an idle node.

**Cause.** A query was charged the sum of its projections, although the importer drops each one at once.

**Fix.** It is charged its largest. The DCSA feed, which keeps its projections, adds up their sizes, the small ones too, and ends a page at 8 MiB.

**Test.** `replica.TestQueriesShareTheirMemoryAndReturnItAtTheirEnd`.
