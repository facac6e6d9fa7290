# With two known clocks, the leader's wrong one dated a removal

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** Under a fast clock, the name was refused until the false time. Under a slow one, a certificate that the leader had never seen stayed valid for messages.

**Cause.** Two clocks have no majority, so the leader's counted.

**Fix.** If the removed node has reported to this leader, its certificate is known. The earlier clock then counts, and the time follows that certificate,
which is right whichever clock is wrong.

**Failed attempt.** For any other node, neither choice is safe, so the leader refused while the two clocks differed by over a minute. An independent model
that checked the changed tests objected: one follower's wrong clock then blocked the removal of a dead node among three. That is far more frequent than
the bug, so we undid it, and [the leader's clock counts](../limits-without-a-fix.md#open-and-no-fix-exists).

**Tests.** `companylog.TestRemovalAmongTwoNodesIsNotDatedByAFastClock` and `TestRemovedNodeWithASlowClockKeepsNoCertificate`.
