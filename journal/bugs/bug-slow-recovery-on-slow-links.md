# Shared writes resumed slowly on slow links

**Found by:** the simulator, with seed 205469 of `TestSlowSeeds`.

**Symptom:** On links of 5 kB/s, requests missed the limit of 30 s after all faults had ended.

**Cause:** There were four. A restarted company got most batches three times, because they shared frames of 16 KiB and the origin counted
their loss from their creation, so honest proposers timed out. A newcomer fetched all entries as one chunk from one source. Each epoch
forgot the evidence, and began with the known equivocator. And a view change could fill idle links for longer than a timeout that doubled
only in every third view.

**Fix:** Data frames have at most 2 KiB, and a batch counts as lost only after its link has been idle. Each source gets chunks that it
delivers in about a second. An epoch inherits the evidence against unchanged keys. The timeout grows faster after f + 1 views without a
certificate, and no timer runs without a quorum. A restarted proposer also learns the quota debts that f + 1 members report, in a new kind
of message that earlier programs ignore; it used to order a batch that the voters refused.

**Test:** `TestBatchThatHasJustLeftASlowLinkIsNotSentAgain`, `TestCatchUpUsesTheSlowLinksOfAllSources`,
`TestProvenEquivocatorIsSkippedInLaterEpochsUntilItsKeyChanges`, `TestViewChangeThatFillsSlowLinksEndsAfterFewProposers` and
`TestRestartedProposerLearnsTheDebtsThatHonestMembersReport`.
