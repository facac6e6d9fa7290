# Catch-up starts slowly over a long round trip (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** A company that has missed 5,000 entries, and has one source at a round trip of 800 ms, needs about 13 s for
them. 0.2.0 needs 3.9 s. The catch-up always completes.

**Cause.** Read from the code, and not confirmed by bisection: `sourceState.adjustChunkSize` starts from as few as 32
entries, with two chunks for each source. On such a link it only doubles the size in each round trip.

**What a fix needs.** Chunks must start larger or grow faster where latency dominates the response time, without overloading
a link of low bandwidth.

**Test.** None. The only symptom is a duration, which depends on the machine's load.
