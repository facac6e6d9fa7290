# `node transfer-leadership` gave up when a follower stalled

**Found by** the search for rare test failures, as one failure of `TestNodeCommandsWaitForAnElection` under injected delays.

**Symptom.** Without a name, the command promises to wait 30 s for a healthy follower. It could fail within a second with "no other voter is healthy".

**Cause.** It waited only until a status showed a follower. If that follower then stalled, the leader's refusal was final.

**Fix.** Within the same 30 s, a refusal leads back to the wait. The node itself still refuses quickly, because a graceful stop uses the same request.

**Test.** `TestTransferLeadershipOutlastsAStallOfTheFollower`.
