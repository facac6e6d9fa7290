# A star partition elected no leader if its center had rebooted

**Found by** an independent model that tested the fixes of the company log.

**Symptom and cause.** Only a rebooted node with a shorter log reached a majority. Under Raft, it copied a longer log only with a verified disk, and only a leader verifies one.

**Fix.** An unverified candidate copies the log of any elector. The copy acknowledges nothing and only extends the log, and the quorums are unchanged.
Under Paxos, unverified electors accept a shorter log too.

**A wrong guess.** The first fix required verified electors, in the belief that Paxos recovers entries from a bare majority. It waits for
`IsElectionQuorum`, and so merges the reports of a majority plus one.

**Tests.** `companylog.TestRebootedNodeThatAloneReachesAMajorityLeadsWithAShorterLog`, `TestStarPartitionOfRebootedNodesElectsItsCenterWithAShorterLog` and
`TestStarPartitionOfRebootedNodesKeepsARecordThatOneElectorHolds`.
