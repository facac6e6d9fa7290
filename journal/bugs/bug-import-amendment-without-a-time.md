# A change without a time was invalid, and a cancellation without one was misordered

**Found by** an independent model that tested the clients. The order came up in the fix.

**Symptom.** A change (4) with only a seal was `INVALID`. Without `--timezone`, and with offsets in the event times, a cancellation without a time was ordered hours
before its original or after its reissue.

**Cause.** Only a cancellation could omit its time. An issue time without a zone takes that of its own event time, and so was read as UTC in such a message.

**Fix.** A change may omit its time. Issue times without a zone are compared by their clocks, and are ranked in one zone for the whole move.
If the offsets of its event times are an hour apart, two messages within an hour at night are `unordered`.

**What failed.** We first gave only the message without a time the zone of any other. A tester showed that the others still had zones of their own, and that converted moves were compared before that step.
Holding all messages within the difference of the offsets then held those that had only corrected an offset.

**Tests.** `TestChangeWithoutATimeCorrectsTheFieldsThatItHas`, `TestAmendmentWithoutATimeIsOrderedInTheZoneOfItsMove`, `TestLocalIssueTimesThatCanBeMisorderedNeedAZone`.
