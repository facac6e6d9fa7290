# A company's governance waited behind its own ordinary writes

**Found by:** independent models that tested the global layer and followed up known leads.

**Symptom:** While one company was down, another's approval waited 75 s for its byte quota. And two requests that reached two nodes at once
queued a write behind a quota debt of 2,000 s, with governance behind it.

**Cause:** A company's batches are ordered in sequence. Each node estimated the debt alone, from applied batches, and counted only the cost
quota.

**Fix:** The leader lets one entry with ordinary shared requests through the log at a time, and holds the next while the debt exceeds 3 s.
Control requests and retries pass in a batch of their own. The debt includes the outbox at the byte quota while that applies, and what the
other companies report. A held request is `PENDING`, and is dropped if the excess is over 5 s; its node sends it again while the client
waits. Where a commit takes over 18 ms, a shared write can wait one commit longer. A second sequence of batches for governance was rejected
for now, because it changes the rules and every reader of batch numbers. An approval therefore still waits for the batches that were in the
log when a company went down, or that a slow link has not carried.

**Test:** `TestControlRequestPassesOrdinaryOnesThatWouldWaitForTheQuota` and `TestGovernanceDoesNotWaitForTheByteQuota`.
`TestApprovalOvertakesABatchThatWaitsForTheByteQuota` is expected to fail.
