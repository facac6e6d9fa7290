# A request of tiny puts and increments overflowed the cache of values

**Found by** an independent model that tested the fixes of apply.

**How it showed.** One request of 13 MB stopped other clients' writes for 93 to 131 s. Before the cache existed, it had taken 34 s.

**Cause.** [The cache](bug-increments-block-apply.md) kept each value in a map, and charged 67 bytes for a put of 6. The puts of one request thus exceeded its
96 MiB, and each increment indexed its entry again.

**Fix.** An entry's values are one array with sorted offsets, at most twice the entry's size. The cache now holds three of the largest requests.

Puts of more than that, which all overtake one request between its admission and its execution, could still overflow it. We did not reproduce that.

**Test.** `records.TestCachedValuesTakeAtMostTwiceTheirEntry`.
