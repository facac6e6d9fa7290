# Catch-up started slowly over a long round trip

**Found by** an independent model that tested the last fixes. No release had it.

**Symptom.** A company that had missed 5,000 entries, and had one source at a round trip of 800 ms, needed 13.6 s for them.

**Cause.** Chunks grew by only a quarter in each round trip. A trace showed why: the link's minimum round trip covers 16 samples, so
it still held the value from before the delay, and the whole response time counted as transfer time. Our first guess, the formula of
the growth, was only half of it: correcting that alone changed nothing.

**Fix.** The size follows the response time beyond the link's recent round trip, or beyond the minimum while the link is saturated.
The same case took 4.6 s in one run, and 0.2.0 takes 3.9 s.

**Test.** `TestChunkSizeFollowsTheTransferTimeBeyondTheRoundTrip`.
