# A leader with slow links kept its role under large requests

**Found by** an independent model that tested the fix for [large requests on slow links](bug-large-request-livelocks-elections.md).

**How it showed.** With 1 MB/s on the leader's links only, and requests of 2 MB, it led for 10 to 22 s, and in our run for all 35 s.
A preferred node with such links took the role back after each replacement.

**Cause.** The limit of 5 s applied to each message, and an orderly transfer timed out behind the queued entries. A slow link shows only
under a leader's load, so the node looked healthy as a follower.

**Fix, for the preferred node.** A leader that ends while only incomplete messages kept its quorum reports a delay for a minute, doubled at
each recurrence. It uses the report's field for a processor's delay, so no format changes. A preferred node therefore returns later.

**Open: the replacement.** We built a rule that ended the followers' wait after 5 s of consecutive slow messages. It replaced that leader
after 6 s, and 130 requests committed in 35 s instead of 8. But the followers receive the same bytes if all links are slow, and the needless
election then cost more than the bug. At 6 MB/s, 7 requests of 12 MB committed instead of 14 with `raft`, and 5 instead of 13 with `paxos`.
In simulated time, `paxos` had no leader for a minute, probably because its votes carry the uncommitted entries. We undid the rule. An orderly transfer
that waits for the queued entries would lose none; it was not built.

**Tests.** `TestPreferredNodeWithSlowLinksLeadsAgainOnlyAfterAPenalty`. `TestLeaderIsReplacedDuringConsecutiveSlowEntries` is expected to fail.
