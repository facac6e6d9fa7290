# A follower with a wrong build acknowledged a false outcome

**Found by** an independent model that tested the core.

**Symptom.** A follower answered `COMMITTED` for a call that the consortium had rejected.

**Cause.** One certificate can cover many slots. The follower had that certificate and the leader's markers, but had
executed only the first of those slots, so it had compared nothing yet. Reads had the same gap.

**Fix.** `Progress.Verified` ends before the first custom call that this node has not compared with a certified root.
Answers, reads of entries and reads of state all wait for it. Without custom contracts it equals the executed slot.

**Tests.** `replica.TestFollowerShowsNoMarkedSlotThatItHasNotVerified`, `service.TestUnverifiedOutcomeIsNotAcknowledged`.
