# A follower reported a stall while it acknowledged writes

**Found by** an independent model that dropped a follower's new connections to its leader.

**Symptom.** The follower's `stall_reason` was "leader does not answer", although its writes committed over the existing connection.

**Cause.** A follower fetches its leader's report on a new connection, within 1 s, and took each failure for a stall.

**Fix.** The failure is a warning. A leader that has really stopped shows in the follower's election timer and in its pending writes.

**Cost.** Such a follower names a stall only after 3 or 5 s without progress, and without the cause that the leader knows.

**Test.** `e2e.TestFollowerWithSlowDialsThatCommitsWritesReportsNoStall`.
