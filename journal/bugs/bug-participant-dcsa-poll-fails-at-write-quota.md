# DCSA polls of a participant wrote to every ledger, and failed at its write quota

**Found by** independent models that tested the participants and the sink.

**Symptom.** Each poll with `eventCreatedDateTime:gte` added a slot at every company. It got 503 until the quota debt was paid, or if that slot took over 5 s.

**Cause.** A participant sees no proposals, so `waitForProposedBlocks` sent an empty batch.

**Fix.** Its agent asks the voters over its relay connections. Each answers with the slot that its own poll would wait for, and the participant waits until it has applied
the slots of f + 1. Streams were rejected: a node has 16 for all participants, and polls would evict downloads of snapshots.

An independent model that tested this fix found that a participant whose clock was ahead answered too early. An answer now has the voter's clock, and a follower's has its leader's;
the node waits until that has passed its own, for at most 10 s (`simulation.TestIdleTimeOfAParticipantFollowsTheClocksOfTheVoters`).

**Cost.** Two new kinds of message, which 0.4.0 ignores. After 12 s without f + 1 answers, the participant still sends the empty batch.

**Tests.** `operations.TestDCSAPollsOfAParticipantAddNoSlot` and `TestDCSAPollOfAParticipantOverItsQuotaIsAnswered`.
