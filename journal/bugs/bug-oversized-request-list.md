# The upgrade to rule version 3 created a batch that no node could decode

**Found by:** an independent model that tested the rule versions, before their release.

**Symptom:** After an upgrade under load, one company's shared writes stopped for good, and its nodes did not start again.

**Cause:** A batch ended at the limit of a request list only if lists were in use already. A marker or an activation record
later in the same log entry could start their use, and the batch then got a list of any size.

**Fix:** From version 4 of the rules of apply, every batch ends at that limit. A batch that was formed earlier and exceeds it gets no list.

**Test:** `TestLogEntryThatStartsRuleVersion3CreatesDecodableBatches`, and `TestPendingBatchGetsNoRequestListThatExceedsTheContentLimit` for the earlier batch.
