# A vouch discarded the part of a lost tail that a running node held

**Found by** an independent model that tested the company log.

**Symptom.** Two writes were zeroed on two nodes, and the third node had only the first. After the vouches both were lost.

**Cause.** A copy of a lost tail was stored only if it reached the tail's end, where its digest can be verified.

**Fix.** A voter with more entries [wins the election](bug-vouch-discards-writes-that-exist.md). A read replica cannot, so `Vouch` first stores the partial
copy with the highest term and index, if it lowers the term of no entry. A first fix compared only the indexes, and the same model made it take the longer,
uncommitted tail of a deposed leader.

**Tests.** `companylog.TestVouchKeepsThePartOfALostTailThatARunningNodeHolds` and `TestVouchPrefersAReplicasRecordToTheTailOfADeposedLeader`.
