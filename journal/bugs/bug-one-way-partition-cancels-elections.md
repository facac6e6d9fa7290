# A node that only sends cancelled every slow election

**Found by** an independent model that tested the company log.

**Symptom and cause.** A node could send but not receive, and the other two were 1.6 s apart. No node led. Each abandoned its pre-vote for the lower
name of that node, which repeated its own every second.

**Fix.** A node abandons a pre-vote once for each candidate, until it hears a leader. Never yielding would split more votes.

**Second cause.** With only that change, a leader was elected and stepped down at once, again and again. The node that received nothing kept echoing
its last report, so its old round trip of zero set the timeouts. The estimate now uses the nodes that report a round trip to this one, if they make a
majority.

**Test.** `companylog.TestNodeThatOnlySendsCancelsNoSlowElection`.
