# With two known clocks, the leader's wrong one dated a removal

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** Under a fast clock, the name was refused until the false time. Under a slow one, a certificate that the leader had never seen stayed valid for messages.

**Cause.** Two clocks have no majority, so the leader's counted.

**Fix.** If the removed node has reported to this leader, its certificate is known. The earlier clock then counts, and the time follows that certificate,
which is right whichever clock is wrong. Otherwise neither choice is safe, and the leader refuses while the two middle clocks differ by over a minute.

**Cost.** In that case an operator must first correct the clock.

**Tests.** `companylog.TestRemovalAmongTwoNodesIsNotDatedByAFastClock`, `TestRemovedNodeWithASlowClockKeepsNoCertificate` and
`TestRemovalOfAnUnseenNodeIsNotDatedByOneOfTwoDifferentClocks`.
