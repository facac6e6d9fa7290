# An outage of over 30 s dropped the disclosure to a chained recipient

**Found by** an independent model that tested atomic requests.

**Symptom.** If a correction's sender was cut off for 35 s, a second-hand recipient never got the overtaken correction.

**Cause.** All rounds of `sendMissedDisclosures` shared one timeout of 30 s, and a pending round counted as one without a commit.

**Fix.** Each round has its own timeout, and waits for its outcome and certificate for as long as the node runs.
A round still gives up if it cannot read the state for 30 s.

**Tests.** The finder's reproduction with an outage of 35 s passes. No test in the repository has such an outage.
