# A restarted company stayed outside the new view under load

**Found by** an independent model that tested recorded histories.

**How it showed.** It cast no vote and reported a stall until the consortium's writes paused.

**Cause.** It had missed the start of the view. A peer is sent everything again only if it does not advance, and each certificate counted as an
advance.

**Fix.** A certificate counts only for a peer that is in the view.

**Tests.** `agent.TestCompanyThatMissedTheNewViewEntersItUnderLoad`.
