# A lagging node misjudged a dated handoff

**Found by** an independent model that tested the custody fixes.

**Symptom.** A node that had missed a reversal got a valid handoff rejected as `stale_event`. One that had missed two
transfers let an old report move the container again.

**Cause.** The node took the bound on the event time from its own state, without confirming that it was current.

**Fix.** A transfer with an event time over 3 s ago waits for a confirmation. That costs one more round of consensus, and
during an outage the request [waits unprepared](bug-pending-custody-request-is-dropped.md). Dropping the check was rejected, because it
brings back repeated reports.

**Tests.** `TestLaggingNodeJudgesEventTimesByThePresentState`.
