# A restart dropped a pending handoff with a past event time

**Found by** an independent model that tested the last fixes.

**Symptom.** During an outage of the shared lane, a handoff without details whose event time is over 3 s old was answered as
`PENDING`. The other nodes of its company did not know the request, and it never committed if the receiving node restarted. That
broke P7 and P9, which 0.2.0 kept here.

**Cause.** `findRequirements` sets `needsPresentState` for every operation that `mayBeStale`. The request then waited for
`ConfirmState` in the memory of one node, before it reached the replicated outbox.

**Fix.** The request is [replicated before it is answered](bug-pending-custody-request-is-dropped.md) as `PENDING`, and prepared afterwards.
We rejected dropping the confirmation: a lagging node would again judge event times by an old state
(`TestLaggingNodeJudgesEventTimesByThePresentState`).

**Test.** `preparation.TestPendingHandoffWithAPastEventTimeIsReplicated`.
