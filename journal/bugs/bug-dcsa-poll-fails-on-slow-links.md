# DCSA polls failed on slow links

**Found by** an independent model that tested the custody fixes.

**Symptom.** With 700 ms between the companies, writes committed but each query with a start time returned 503.

**Cause.** The query waited 3 s for an empty batch that took longer.

**Fix.** It waits up to 20 s, so the first poll of an outage takes that long to fail. Reads that only refine an expiry keep
the 3 s.

**Tests.** `TestFeedQueryByTimeIsAnsweredOnSlowLinks`.
