# A request was answered as pending before it was in the log

**Found by:** an independent model that tested the known bugs.

**Symptom:** With syncs of 1 s, a partitioned participant answered a movement as `PENDING` after 0.5 s. After a crash, the request
was unknown and never ran.

**Cause:** A timer gave the answer, without regard to the record of the deferral.

**Fix:** The answer waits until the log has the request, for up to 5 s in all if `timeout_ms` is shorter, and while the company
has a leader. If the log still lacks it, `reason` says so. A refusal would be false, because the record may be on its way.

**Cost:** On a slow disk, `PENDING` can follow a short `timeout_ms` by up to 5 s.

**Test:** `TestPendingAnswerFollowsTheDeferralOnASlowDisk`.
