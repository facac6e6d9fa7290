# Each empty batch left a request id for good

**Found by:** an independent model that tested the core, from reading the code.

**Symptom:** None was seen. A node that encrypts details sends an empty batch at least every 2 s, so its company's ledger would gain over 15 million rows a year for each such node.

**Cause:** Those requests had random ids, and a company never forgets an undated id of a shared request.

**Fix:** They get dated ids, which expire. A confirmation whose id expires in an outage takes a new one.

**Test:** `TestIDOfAnEmptyBatchIsForgotten`.
