# Past transfers in their true order exceeded the read limit

**Found by** an independent model that compared the custody fixes with release 0.2.0.

**Symptom.** One request with 2,200 transfers of a container, 15 minutes apart, was refused for its number of reads.

**Cause.** [The wider search for a repetition](bug-row-time-skips-repetition-check.md) ended by commit time. All imported entries commit after their event times, so each transfer read them all.

**Fix.** For a transfer after the row's latest move, the search ends at a transfer that was reported over 20 minutes earlier, or after 16 dated transfers. The contract's
live reports have the same limits. A cache for each request was rejected, because separate requests would still read the whole import.

**Cost.** The search misses a repetition behind more transfers than that, if all of their clocks were slower than the repeated one's.

**Test.** `TestForecastReadsABoundedHistoryForEachOrderedTransfer`.
