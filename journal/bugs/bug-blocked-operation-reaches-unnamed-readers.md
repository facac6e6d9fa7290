# A blocked operation reached companies that its sender had not named

**Found by** an independent model that tested custody.

**Symptom.** A gate-out under a hold was rejected, and the giver read its seal. So did the holder with a blocked `receive`, and the readers of an
event with its blocked correction. That of a public event was in plain text.

**Cause.** The node gave a blocked operation all its readers, so that it [could commit](bug-giver-cannot-read-transfer-after-release.md) if the
block ended first. Only rule version 2 needs that.

**Fix.** From rule version 3 on, the node treats it like any other predicted rejection: it has only the named readers, and cannot commit.

**Cost.** If the block ends between the preparation and the execution, the operation is `readers_changed`, and must be sent again.

**Still open** for an operation that another entry overtakes, and under rule version 2. We built a disclosure after the commit for every unnamed
reader, and [undid it](../limits-without-a-fix.md), because it lost committed details.

**Tests.** `TestBlockedOperationReachesNoUnnamedCompany`. `TestOvertakenOperationReachesNoUnnamedCompany` and the strict comparison in
`TestOnlyTheModelledReadersDecryptAnyRawEntry` are expected to fail.
