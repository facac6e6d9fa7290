# A leader with slow links kept its role under large requests

**Found by** an independent model that tested the fix for [large requests on slow links](bug-large-request-livelocks-elections.md).

**How it showed.** With 1 MB/s on the leader's links only, and requests of 2 MB, it led for 10 to 22 s, and in our run for all 35 s.
A preferred node with such links took the role back after each replacement.

**Cause.** The limit of 5 s applied to each message, and an orderly transfer timed out behind the queued entries. A slow link shows only
under a leader's load, so the node looked healthy as a follower.

**Fix.** Once a leader's slow messages have followed each other for 5 s, only complete messages postpone the election, for another 5 s.
That leader was then replaced after 6 s, and 130 requests committed in 35 s instead of 8. A leader that ends while only incomplete
messages kept its quorum reports a delay for a minute, doubled at each recurrence. It uses the report's field for a processor's delay, so
no format changes.

**Rejected.** Replacing it after 1 s, as 0.2.0 did. The followers receive the same bytes if all links are slow, where that was the livelock.

**Cost.** If all links are slow, each continuous period of large requests causes an election. A preferred node returns later.

**Tests.** `TestLeaderIsReplacedDuringConsecutiveSlowEntries`, `TestPreferredNodeWithSlowLinksLeadsAgainOnlyAfterAPenalty`.
