# A proposer could refill the rate limits

**Found by:** a model that reviewed the tests.

**Symptom:** With one block time repeated, all of 1,000 false proofs of evidence were admitted.

**Cause:** A slot that does not advance the shared time counted as 100 ms, so that governance works while that time is ahead of the clocks.

**Fix:** From rule version 3 on, a slot header records by how much its block's time was behind the shared time, and the limits gain only
what the highest block time gains. A decrease of 60 s, which no voter accepts from a proposer, counts as corrected clocks. Such a header has
one more field at its end.

**Test:** `TestOnlyElapsedTimeRefillsARateLimit` and `TestFetchedBlockKeepsItsOwnTimeUnderRuleVersion3`.
`TestRepeatedBlockTimeRefillsNoRateLimitUnderRuleVersion2` is expected to fail.
