# A vouch discarded the part of a lost tail that a running node held

**Found by** an independent model that tested the company log.

**Symptom.** Two writes were zeroed on two nodes, and the third node had only the first. After the vouches both were lost.

**Cause.** A copy of a lost tail was stored only if it reached the tail's end, where its digest can be verified.

**Fix.** A voter with more entries [wins the election](bug-vouch-discards-writes-that-exist.md). A read replica cannot, so `Vouch` first appends each partial
copy that extends the log and lowers the term of no entry.

**Test.** `companylog.TestVouchKeepsThePartOfALostTailThatARunningNodeHolds`.
