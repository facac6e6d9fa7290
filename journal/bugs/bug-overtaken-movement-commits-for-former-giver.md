# A movement that a receive and a return had overtaken committed for its former giver

**Found by** an independent model that tested the custody fixes.

**Symptom.** Under `receiver_reports`, or by a reversal, another company took the container and handed it back before a prepared movement
committed. The former giver read it, and the present one did not.

**Cause.** The contract had no condition on the giver. The node could only pin the version, which on every movement would reject the
holder's concurrent ones.

**Fix.** Under rule version 5 the movement names its giver's id, and is `readers_changed` in a custody with another. After a reversal the
row lacks the giver, so it names that reversal instead. The node no longer pins a version or the giver of a preceding `receive`.

**Cost.** Two bytes in a movement's payload.

**Tests.** `TestMovementOvertakenByAReceiversReportHasItsPresentGiver`, which is expected to fail under rule version 4,
`TestMovementStaysOutOfACustodyWithAnotherGiver`, `TestOvertakenOperationCommitsOnlyWithItsPresentReaders`.
