# Each restart began the replay of skipped entries again

**Found by** an independent model that tested the catch-up between companies.

**Symptom.** A node that found no snapshot for its company's skip, and was restarted every 20 s, never caught up. It needed 36 s without a restart.

**Cause.** The replay was one task of the shared lane, and nothing was flushed before its end.

**Fix.** It runs in steps of whole slots, about 2 s each, and flushes after each. The chain's gap grows with each step, so the node ends with the segments of its peers.
That replaces the header of an empty segment that may be flushed, so `chain.Open` writes such a header again from its mark. A node that has begun a replay resumes it after one failed
download instead of five. The download now also precedes the lane's lock.

**Rejected.** Storing the entries first would save the download but not the execution. A new gap for each step gives other segments, which no peer could repair.

**Tests.** `operations.TestReplayOfSkippedEntriesResumesAfterARestart`, `sharedlane.TestInterruptedReplayOfSkippedEntriesKeepsItsLastSlot` and
`chain.TestSkipInStepsLeavesOneGapAndSurvivesACrashAtEachStep`.
