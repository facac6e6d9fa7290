# A read replica that 0.4.0 added could not be promoted

**Found by** an independent model that tested the fixes of the company log.

**Symptom and cause.** `company promote-node` refused the replica, because 0.4.0 does not write `read_replicas` to `company.toml`.

**Fix.** Without that key, a node whose configuration lists only itself as a peer is the sole voter, and the others are replicas. The command also
accepts a node that already counts as a voter, as an old replica beside several voters does.

**A second symptom.** Such a replica counted as a voter in `company remove-node`, so the last voter kept its peers, and did not lead after a reboot. No file
tells the two apart, so the command now asks the running company. If none answers, the voter's status still warns of its peers.

**Tests.** `founding.TestReadReplicaOfAnEarlierReleaseCanBePromoted` and `TestRemovalLeavesASoleVoterBesideAnUnlistedReadReplica`.
