# Membership changes trusted heartbeats

**Found by** two independent models that tested the company log and the core.

**Symptoms.**

- `node remove` removed the last voters that had the ledger, while the remaining one was still copying it.
- `node remove` and `node promote` counted a node whose disk had stopped syncing. The joint configuration then needed that disk, and nothing committed.

**Cause.** The leader counted itself, and every follower that answered heartbeats from a verified log. A heartbeat reply waits for no sync, and the
follower's report on its ledger was ignored.

**Fix.** Each joint configuration follows a probe: the leader appends a no-op, and waits until majorities of the old and the new voters have synced it.
The majority of the new voters must also serve, and a node that is promoted must pass itself. Old voters need no ledger, so a broken node stays removable.
A node that misses the probe's timeout counts as unhealthy until it has synced that entry, which turns the wait into a refusal. The timeout doubles
each time, so a slow disk passes later. A transfer of the leadership in an idle log appends a no-op too, and its timeout marks the successor likewise.

**Failed attempt.** After the probe, the joint entry went only to the quorum that commits fastest, so a promoted node learned of it late. It now goes to all at once.

**Cost.** One more log entry and one commit for each change.

**Test.** `companylog.TestEveryChangeKeepsAQuorumInEveryStateOfANode` and `TestLearnerWithASlowDiskBecomesAVoter`.
