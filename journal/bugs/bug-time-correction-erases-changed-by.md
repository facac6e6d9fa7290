# A time correction erased the cause of an earlier expiry

**Found by** reading the code of [the corrected lifetimes](bug-false-shared-time-extends-lifetimes.md).

**Symptom.** A transfer ended a request. After a `correct-time` over 7 days later, the request's status lost its `changed_by`. Proposed corrections
lost theirs after 30 days. The upgrade to rule version 3 did the same to a request from a false time that a transfer had ended under version 2.

**Cause.** The projection judged whether the request was open at the transfer by the latest configuration, which has later corrections and rules.

**Fix.** Go and Python use the corrections and the rule version of the transfer's epoch. A node reads that epoch's configuration only if the rule
version decides, because it can be in the archive.

**Cost.** In that case, the history is projected twice.

**Tests.** `TestTimeCorrectionKeepsTheCauseOfAnEarlierExpiry`, `TestUpgradeKeepsTheCauseOfAnEarlierExpiry` and `python/tests/test_projection.py`.
