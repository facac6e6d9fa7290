# A restart drops a pending handoff with a past event time (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** During an outage of the shared lane, a handoff without details whose event time is over 3 s old is answered as
`PENDING`. The other nodes of its company do not know the request, and it never commits if the receiving node restarts. That
breaks P7 and P9, which 0.2.0 kept here. The client can send it again.

**Cause.** `findRequirements` sets `needsPresentState` for every operation that `mayBeStale`. The request then waits for
`ConfirmState` in the memory of one node, before it reaches the replicated outbox.

**What a fix needs.** The request must be replicated before it is answered as `PENDING`, and prepared afterwards. Dropping
the confirmation is not enough: a lagging node would again judge event times by an old state
(`TestLaggingNodeJudgesEventTimesByThePresentState`).

**Test.** `preparation.TestPendingHandoffWithAPastEventTimeIsReplicated`, which is expected to fail.
