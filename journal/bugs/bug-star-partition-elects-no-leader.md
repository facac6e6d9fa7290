# The only node that reached a majority could not lead with a shorter log

**Found by** an independent model that tested the core.

**Symptom and cause.** Four of five nodes reached only the fifth, which had missed some entries. They refused its pre-votes for its shorter log, and
only a leader would have sent it those entries.

**Fix.** After four failed pre-votes, a verified Paxos elector accepts a shorter log, because the election recovers its entries. A Raft candidate
instead copies the log of an elector that refuses it: the committed entries one by one, and the others if they continue its committed log and end
after its own. For that, a reply with uncommitted entries now names the entry before them, which 0.4.0 ignores.

If the elector has trimmed those entries, the candidate skips to its trim point and copies its ledger.

**Test.** `companylog.TestOnlyNodeThatReachesAMajorityLeadsWithAShorterLog`.
