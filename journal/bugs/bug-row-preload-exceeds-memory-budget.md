# The preload of a log entry's rows had no limit

**Found by** an independent model that tested the core.

**How it showed.** A request of 6 MB with 200,000 conditions on one uncached record of 16 kB made every node allocate over 3 GB, also at each replay.

**Cause.** `LoadRows` read and held one copy of the row for each declared key. The shared lane uses the same function, so another company's batch
could do the same.

**Fix.** `LoadRows` reads each key once, and stops at 16 MiB of values. Apply reads the remaining rows one at a time, as it does for any undeclared
key. That costs a sort of the uncached keys, and parallel reads beyond the limit.

**Test.** `state.TestLoadRowsHoldsEachRowOnceAndStopsAtItsLimit`.
