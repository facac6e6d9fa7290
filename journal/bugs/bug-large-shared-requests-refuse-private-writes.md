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

**Second cause:** The reproduction still failed in about one run of three. The slowest private write took just over the 400 ms from which a
node refuses more, and that rule took the delay from other companies' blocks for its own clients' overload.

**Second fix:** Each byte of blocks in the log allows four more bytes of private backlog, up to 8 MiB, and that allowance halves every 2 s.
No write was then refused as overloaded in ten runs on a loaded machine, with writes of up to 1.08 s. In one more run, 88 writes failed, the first
as `PENDING` within 1.05 s. That fits a follower that stops serving because it applies 500 ms late, but its log was not kept. We first scaled the delay by the company's share of the log's
bytes. That left 367 of 400 ms, because a block costs more than its bytes in the log. `TestDelayFromOtherCompaniesBlocksIsNoOverload` shows the fix.

An independent model that tested this fix found that a real overload on links of 4 MB/s then committed none of 4,000 writes in time, instead of half.
The allowance now ends once a write has waited for 1.5 s, and 1,783 committed. `TestOverloadOfASlowLogIsRefusedBesideOtherCompaniesBlocks` shows that.
The first test's log now commits every 50 ms instead of 100, because its backlog of 8 MiB would otherwise be that overload.

A second reader found that this doubled the rate of blocks too, so that an `allowanceHalfLife` of 250 ms passed. The original workload and bound
need a `maxAllowanceDelay` above 2.1 s, and the overload test fails from 2.0 s, so no value passes both. Blocks now come every 100 ms again, and
the lower bound is 9 MB. The original workload runs too, and must be admitted for 1.5 s. Of ten mutations of the allowance's constants, the
original test detected six. This one detects those six and three more.
