# One broken link between two leaders halted shared writes

**Found by** an independent model that tested the core.

**Symptom.** One of four voters was down, and the leaders of two others could not reach each other. Both kept leading, and no shared write committed.

**Cause.** A leader counted a company as reached if any of its nodes answered a probe, but only that company's leader takes votes.

**Fix.** A leader that reaches nodes of a quorum, but has had links to too few of their leaders for 5 s, has the defect of a node that is cut off. It keeps that
defect as a follower until it reaches those leaders.

**Rejected.** Counting only leaders on every node. If no leader's address is published, the followers would have the defect too, and none would take over.

**Cost.** If a quorum needs a company that answers probes but has no leader, each node of the other companies gives up the leadership once, in vain.

**Tests.** `e2e.TestLeaderThatReachesOnlyTheFollowersOfANeededCompanyIsReplaced` and `node.TestMissingLeaderLinksAreADefectFromTheTimeoutUntilTheyReturn`.
