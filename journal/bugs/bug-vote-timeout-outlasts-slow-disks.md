# A vote's timeout outlasted the slow disks that had set it

**Found by** an independent model that tested the core.

**Symptom and cause.** Syncs took 25 s for a while, and a candidate crashed during its vote. After the disks had recovered, the healthy majority held no
election for up to a minute. Each elector had set its deadline from the sync delay of that moment, and nothing shortened it.

**Fix.** The wait ends once the candidate has sent no report for 2 s plus the part of the timeout that does not allow for syncs. A candidate treats a silent
elector likewise. Following the measured sync delay would not work, because an idle disk gives no new measurement.

**Test.** `companylog.TestElectionFollowsTheCrashOfANodeInASlowVote`.
