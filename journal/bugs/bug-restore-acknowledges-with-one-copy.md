# After a restore, acknowledged writes depended on one disk

**Found by:** an independent model that tested the operator's tools.

**Symptom:** The first node acknowledged writes while the others still copied its ledger. When its disk then failed, no
node had a state to apply the log to.

**Cause:** All founders of a restored log vote at once, with or without a ledger. A start from a snapshot had the same
interval.

**Fix:** The leader of such a log takes no record until a quorum reports that it has the state that precedes the log.
Starting the other nodes as learners was rejected, because the first node would then be a majority by itself. The first
write after a restore now waits until a majority has finished its copy.

**Test:** `TestNoRecordCommitsUntilAMajorityHasTheBaseState`.
