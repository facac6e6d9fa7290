# A follower with a slow clock repeated a transfer

**Found by** an independent model that tested wrong clocks.

**Symptom.** Through a node whose clock was 2 hours behind, the copy of an hour-old report committed.

**Cause.** The node took the report for a live one by its own clock, and skipped the history.

**Fix.** It uses the later of its clock and the shared time. It also checks an event that seems over 10 minutes ahead, in case its
state lags too.

**Tests.** `TestOldReportNeedsTheHistoryOnANodeWhoseClockIsBehind`.
