# A long receiver exhausted a node

Found by an independent model that tested access and limits. One dry run took a node past 4.5 GiB.

**Cause.** Each row had its own copy of `to`, which had no limit.

**Fix.** `to`, `event_type` and each `party` have at most 256 bytes.

**Test.** `TestMemoryEstimateCoversWhatRowsRepeat`.
