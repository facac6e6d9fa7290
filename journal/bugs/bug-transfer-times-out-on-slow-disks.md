# No transfer of the leadership succeeded on slow disks

**Found by** an independent model that tested the company log.

**Symptom.** With syncs of 500 to 800 ms, `node transfer-leadership` always failed, and a leader without links to the other companies never handed over.
Release 0.4.0 did not have this bug.

**Cause.** The successor had 0.7 s to sync the log's end. Since an append takes two syncs again, and a transfer appends an entry, that did not suffice.

**Fix.** The timeout adds four of the successor's reported syncs. A hung disk reports a growing delay, so one sync counts at most as long as the
leader's own, or as an election timeout.

**Cost.** A transfer to a node whose disk has just hung holds the proposals for about 2.7 s instead of 0.7 s, once.

**Test.** `companylog.TestLeadershipIsTransferredWhileAllDisksAreSlow`.
