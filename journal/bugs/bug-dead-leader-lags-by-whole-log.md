# A dead leader was shown as behind by the whole log

**Found by** an independent model that tested custody.

**Symptom and cause.** The status and `nerova_member_lag_entries` subtracted a node's applied index from the commit index, and that index was 0 for a
node that had never answered this leader.

**Fix.** Such a node lags by the entries since the election. That is a lower bound, which grows with the writes. Omitting the value would hide a node
that was down before the election.

**Test.** `companylog.TestLagOfADeadLeaderCountsTheEntriesSinceTheElection`.
