# A shared request just under 4 MiB is refused as larger

**Found by** an independent model that tested the clients. 10,000 remarks in a body of 4.11 MB were refused as 4,240,000 bytes.

**Cause.** The node adds an envelope to each custody operation, and the result must fit in one batch.

**Fix.** Under rule version 4, a batch and a block have 1 MiB more, and the limit of 4 MiB applies to the plain payloads. Two batches would have lost
the consecutive positions and the single outcome of a request. Version 3 is frozen, so it keeps the refusal.

**Limit.** No constant covers every request, because each distinct set of readers adds a grant, and each correction a proof. A request that
exceeds 5 MiB with those is still refused. Not tested: an offline recovery that loses the upgrade to version 4 while a larger batch is pending.

**Tests.** `TestSharedRequestIsMeasuredBeforeItsEncryption`, `TestOnlyRuleVersion4HasRoomForEncryption`.
