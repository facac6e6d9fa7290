# Expired corrections were never deleted

**Found by** an independent review of the known limits.

**Symptom.** A proposed correction that nobody answered kept three rows of the shared state for good.

**Cause.** Only an answer deleted them, and a contract cannot scan its state.

**Fix.** Under rule version 3, proposals form a queue, and each new one removes up to two ended ones from its head. The rows are thus
bounded by the busiest 30 days. An answer to a deleted proposal is `no_correction` instead of `expired`. Proposals from earlier
versions are in no queue, and stay until a party declines them.

**Test.** `TestExpiryQueueKeepsOnlyOpenProposals`.
