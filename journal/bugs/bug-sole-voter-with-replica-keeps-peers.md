# With a read replica, a sole voter kept the wrong peers

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** `company add-node` and `remove-node` update the peers of a sole voter, but counted read replicas as voters. That voter did not
lead after a reboot, and a second voter was refused.

**Fix.** `company.toml` lists the read replicas, and the commands count only the other nodes. `company promote-node` keeps that list right, because a
promoted node that still counted as a replica would make another look like the sole voter.

**Test.** `founding.TestPeersOfASoleVoterFollowTheVotersAndNotTheReadReplicas`.
