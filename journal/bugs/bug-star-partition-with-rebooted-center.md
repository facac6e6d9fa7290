# A star partition elected no leader if its center had rebooted

**Found by** an independent model that tested the fixes of the company log.

**Symptom and cause.** Only a rebooted node with a shorter log reached a majority. Under Raft, it copied a longer log only with a verified disk, and only a leader verifies one.

**Fix.** An unverified candidate copies the log of a verified elector too. The copy acknowledges nothing, and the quorums are unchanged.

**Still open.** The other nodes must be verified: `TestStarPartitionOfRebootedNodesElectsItsCenterWithAShorterLog`. Unverified Paxos electors cannot simply accept a
shorter log: the engine recovers entries from a bare majority, which can consist of an old disk and of nodes that never had the entry.

**Test.** `companylog.TestRebootedNodeThatAloneReachesAMajorityLeadsWithAShorterLog`.
