# Why one machine needs more cores than under 0.1.0

## Problem

`commit-cost.md` found the standard mix about 30% costlier than under 0.1.0. **The changes below do not measurably reduce that.** They show where the cost is.

## Timed runs

9 x 5 nodes on one quiet 32-core machine, 100,000 containers, three alternating runs of 7 s. The host took 1 to 2 cores in the runs marked *.
"After" has the first three attempts of the last table.

| At 44,000/s | Node cores | Context switches, 1,000/s | Largest company's log entries/s | Private p99, ms | Handoff p99, ms |
|---|---|---|---|---|---|
| 0.1.0 | 12.1, 11.7, 11.7 | 252, 259, 256 | 406, 425, 437 | 11.7, 8.9, 8.4 | 37, 31, 30 |
| Before | 14.7*, 15.2, 15.4 | 287, 312, 313 | 368, 392, 421 | 12.8, 9.9, 9.7 | 49, 38, 36 |
| After | 15.0, 15.4, 15.1 | 309, 320, 311 | 420, 439, 459 | 10.0, 9.6, 9.2 | 39, 37, 35 |
| After, `--prefer-leader` | 13.8, 14.0, 13.5 | 282, 276, 269 | 436, 452, 425 | 9.1, 9.1, 9.3 | 35, 34, 36 |

| At 440,000/s | Node cores | Disk writes, MB/s | Private p99, ms | Handoff p99, ms |
|---|---|---|---|---|
| 0.1.0 | 18.5*, 17.4, 17.6 | 397, 455, 461 | 50, 22, 22 | 157, 82, 81 |
| Before | 23.5, 23.1, 23.4 | 587, 611, 601 | 99, 41, 40 | 231, 133, 127 |
| After | 22.7, 23.1, 23.3 | 612, 603, 617 | 57, 45, 47 | 158, 132, 134 |
| After, `--prefer-leader` | 21.9, 22.2, 22.3 | 597, 618, 602 | 47, 31, 35 | 168, 127, 137 |

## Where the cost is

The first guess was that markers and certificates add commits. They do not: both versions commit about as many entries, and the new one makes fewer disk writes.

**The hop through a follower costs 1.4 of the 3.4 added cores at 44,000/s**, and 0.9 of 5.5 at 440,000/s. On a busy machine with 230 to 260 entries and 60 slots a second,
the follower with the client forwarded 550 to 660 messages a second, which cost the leader nearly as much as the client had. That follower also wakes for each commit.
It is the price of the failover times in `client-placement.md`. The other new messages are few: each second, 60 certificate notices and 30 empty link packets from a
leader, and 40 placement reports and 10 state reports from a follower.

The rest has no single cause. These are profile samples of 4 x 5 nodes at 20,000/s. Both versions ran at the same time on a busy machine, with clients on the leaders.

| Work | 0.1.0 | Now |
|---|---|---|
| Apply, now in two lanes | 1,081 | 1,497 |
| Go's scheduler and stack growth | 1,064 | 1,276 |
| Index of record histories | | 140 |
| Receiving requests, of which sealing is 76 | 270 | 390 |
| Agent | 845 | 925 |
| The log's timer | 119 | 194 |
| Measuring processor contention | | 68 |
| Log syncs and their replies | 1,386 | 1,083 |
| All | 6,890 | 7,846 |

At 140,000/s on 4 x 5 nodes, the history index took 4.8% of the samples and sealing 1.1%.

The added disk writes at 440,000/s are 80 bytes for each handoff on each node. A nonce, a tag and padding of about 40 incompressible bytes, once in the log and once in
the chain, would explain them. That is arithmetic; no run isolates it.

## Attempts

Each was first compared alone on 4 x 5 nodes at 20,000/s, in one run on the busy machine.

| Attempt | Result | Kept |
|---|---|---|
| A leader scans for proposals only if one is open. Each of its ten scans a second sorted the unflushed shared rows | 0.2 to 0.8% of the samples before, 0.04% after | yes |
| `DecodeEntry` keeps its reader on the stack | One allocation less for each indexed entry, which was at most 0.3% of the samples; not run alone | yes |
| A follower holds a sole shared call for up to 4 ms, to forward it with the next private one | 6.4 against 6.5 cores. The timed runs had more commits, the same cores, and a worse private p99 in two of three at 440,000/s | no |
| A read's heartbeat round goes only to the eager followers | 6.0 against 6.1 cores. A wrong guess: the standard mix has no linearizable reads | no |

Pausing the history index under load was not tried, because it would only move the work out of the measured time.

The largest saving left is to let clients stay on a leader that has few of them. It would lengthen their failover, and take capacity from a leader on its own machine.

## The same comparison on an aged ledger

At 200,000 writes a second on a small aged ledger, 5e31f05 had a private p99 of 23 to 31 ms, and 603092d of 414 ms or more
([all runs](figures-0.3.md#one-machine)). Two runs of 603092d reported 11 and 2 violations, each starting with a creation that
was "rejected with no competing write". That commit's generator still mistook an update that overtakes its key's creation for a
wrong answer, so we attribute them to the generator. We did not look up those entries.
