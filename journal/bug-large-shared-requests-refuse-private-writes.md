# Other companies' large requests made a node refuse private writes

**Found by:** an independent model that tested the global layer.

**Symptom:** While three companies sent requests of 4 MiB, a company with slow disks refused private writes as overloaded, and a follower
stopped serving.

**Cause:** A company stores each block in its log before it votes, and a private write waits for every byte before it. A company that was
behind also stored each block twice.

**Fix:** A large agent record enters the log in fragments, of which one is in flight, so private writes commit between them. Their size
follows the commit latency, because a fixed one made a slow company fall behind. A stored block is woven before the window prunes it.
Fragments start with version 3 of the company's rules, once all its nodes run this release. Beside such requests, a block takes several
commits, so handoffs wait longer. A company without private writes does not fragment.

**Test:** `TestPrivateWriteWaitsForOneFragmentOfALargeBlock` and `TestSeedsWithFragmentedAgentRecords`.

**Open:** The reproduction still fails in [about one run of three](cost-of-fixes.md), with a few refusals. The slowest private write then takes just over
the 400 ms from which a node refuses more, and that rule cannot tell its own clients' load from other companies' blocks.
