# Slow links and disks inside a company

## Problem

A message had a timeout of 5 s, which doubled after each failure and was restored after a pause. Three patches later, it still kept a leader whose messages each took
2 s, lost its doubling before a retry after a minute, and did not cover a Paxos promise. Elapsed time cannot tell one slow node from a slow network.

## Choice

Bytes that arrive count as contact, without a limit. The socket counts them below TLS, whose records take over 500 ms under 32 KiB/s.
A follower whose link to the leader stays busy for 1 s sends the other followers as many bytes as that link carries in a second. It deposes the leader if a
quorum has busy links to the leader, and receives the probe four times as fast.

| Alternative, on paper | Why not |
|---|---|
| The leader transfers its role | The successor must first receive the slow entries. |
| The pre-vote carries the measured rate | If only the leader's inbound links are slow, its heartbeats still arrive, and each voids the pre-vote. |
| One follower's measurement suffices | A leader with fast links to a quorum would be deposed. |
| Every vote is extended while bytes arrive | One elector with a slow link would block an election that other nodes could finish. |
| Late pre-votes join the campaign | The argument for [old disks](stale-disks.md) needs all challenges from before the first vote. |

The first four votes are therefore not extended if a spare elector has answered. Probes cost a slow company a second of each link, after 8 s at first and then once a minute.
Links from 8 MiB/s on are never probed, so that an overload of the processors causes no election.

In simulated time, an entry that takes 2 minutes on every link now commits in one transfer. The old timeout would have had to double five times before that.

## Offers

A retry through another node sent a large request again. An offer of its digest before every large request would cost each batch of the SDK a round trip, and on a slow
link the response waits behind the leader's entries. Only a request that can be a retry is therefore offered: its id is no UUIDv7 of the last second, or its connection was
lost. The others carry their digests beside the records. The leader's table may be outdated, because the usual inquiry corrects a wrong answer.

## A majority that needs a slow disk

With syncs of 1.3 s on one of two surviving nodes, `raft` committed nothing in 60 s. The guess was a vote timeout that is too short. The logs showed an election every
5 s instead. The slow node won, transferred the role for its disk before its first commit, and won again, because its pre-vote replies outlasted each attempt of the
successor, whose interval is capped at 1.2 s.

Replies now count for later attempts, and a disk that every quorum needs causes no transfer. That alone made both pre-votes end at the same sync and split the vote, so the slow
node also yields for its own sync time. A write then committed after 13 s with `paxos` and 18 s with `raft`, which is five and seven commits of two syncs each. With one sync a commit, both took 6.7 s.
Three later runs with each engine took 6.6 to 6.7 s, and the six tests of the former known issues passed three times each.
