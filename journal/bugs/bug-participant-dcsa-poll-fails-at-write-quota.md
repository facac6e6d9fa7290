# DCSA polls of a participant fail at its write quota

**Found by** an independent model that tested the sink.

**Symptom.** A poll with `eventCreatedDateTime:gte` gets 503 until the quota debt is paid. 0.4.0 does the same.

**Cause.** On a participant, `waitForProposedBlocks` sends an empty batch too. `waitForSharedTime` returns its error before the fallback to the clock runs.

**Still open.** Test, expected to fail: `TestDCSAPollOfAParticipantOverItsQuotaIsAnswered`.
