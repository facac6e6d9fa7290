# The cost of a commit, and what limits 45 machines

## Problem

A log entry cost a leader about 50 system calls and a follower 17, most of them to wake threads. Moving clients to followers would have
made it worse, because a follower with clients got every entry at once and synced it.

## Kept

| Change | Effect |
|---|---|
| A follower outside the quorum gets an entry together with its commit, and syncs once in 25 ms | With clients: one message and no sync for each entry, instead of three and one. Counted in a test, not timed alone |
| The messages of one step to one node share a packet | Not measured alone |
| The sync counter is mapped into memory | One system call less for each sync |

## Tried and not kept

9 x 5 nodes on one 32-core machine at 44,000 writes a second, in runs of 8 s with under half a core stolen.

| Variant | Node cores | Machine cores | Context switches a second | Private p99, ms |
|---|---|---|---|---|
| As kept, 3 threads a node | 15.1 | 15.4 | 314,000 | 10.8 |
| Socket calls that bypass the Go scheduler | 14.8 | 15.0 | 304,000 | 10.9 |
| Log writes by `io_submit`, completed through Go's poller | 15.0 | 15.4 | 329,000 | 10.9 |
| Both | 14.1, 14.0 | 14.6, 15.1 | 266,000, 278,000 | 10.9, 10.9 |
| Both, 2 threads | 12.8 | 13.9 | 229,000 | 11.5 |
| Both, 1 thread | 10.8, 10.6 | 11.9, 11.9 | 152,000, 146,000 | 18.4, 23.3 |

The last row is a true event loop. On one company it cut the leader's `futex` calls from 2,700 a second to 47, and its system calls from 38 to
23 for each sync, and a follower's from 16 to 11. It doubles the p99, because a commit then waits for any flush or collection on the one thread.
At 440,000 a second, both changes together made no difference (21.8 and 22.2 cores, against 22.0 to 23.4). A raw `io_submit` can also block on
a hung disk, and would then stop the garbage collector. The code is in the commit "Prototype asynchronous log writes and raw socket calls".

Letting a follower without clients apply only every 10 ms gave 15.3 against 15.9 cores in one quiet pair of runs, and nothing in two noisy ones.

`min_commit_interval` at 5 ms gave 12.6 cores in one run, against about 14.8 on a similarly busy host.

So a commit still costs tens of system calls. Whatever a change saves, the pacing spends on more commits, until the shared disk is at about
35,000 requests a second.

## Against 0.1.0 on one machine

Standard mix, three alternating runs of 10 s. In the first two the host took 1 to 6 cores.

| | 0.1.0 | Now |
|---|---|---|
| 44,000/s: node cores | 10.7, 11.8, 12.2 | 13.9, 14.0, 15.9 |
| 44,000/s: private p99, ms | 18.8, 11.6, 8.5 | 19.2, 16.1, 10.1 |
| 440,000/s: node cores | 17.5, 17.9, 17.2 | 23.7, 23.2, 22.3 |
| 440,000/s: private / handoff p99, ms | 115 / 350, 52 / 175, 25 / 88 | 946 / 1,450, 185 / 377, 57 / 138 |
| 440,000/s: disk writes, MB/s | 410, 418, 441 | 567, 575, 585 |

**This is a regression.** In profiles of both versions under one load, the log's share was unchanged. Executing handoffs took 1.8 times as long,
and encrypting their details and indexing record histories are new. One machine pays 45 times for the first and gains nothing from idle followers.

## The roofline of a node with four cores

At 1,000,000 writes a second of the aged mix, the largest company has 227,000 private writes and 91,000 handoffs a second.

| Resource | Needed | Limit |
|---|---|---|
| Leader's network | about 90 MB/s, estimated | over 1 GB/s |
| Disk | about 50 MB/s and 500 syncs a second, estimated | 580 MB/s and 3,000 |
| Processors, with the kernel | 2.7 cores on the leader and on a follower with clients; 1.4 on an idle follower | 4 |
| The log lane, one goroutine | 0.71 cores on a node that decoded and loaded rows there, 0.48 on one that did not | 1 |

The lane is the nearest limit, so an entry of 16 KiB or more is now decoded, and its rows are loaded, while it is replicated. On one saturated
machine that changed nothing: p99 of 58 and 49 ms with it, 51 and 62 without, and one run of 181 with it.

The first version kept four preparations and gave them to the newest entries. A node that had fallen behind therefore prepared nothing that it was
about to apply, and stayed behind. The profile of the run below showed it. It is fixed, and the run was not repeated.

45 machines of 4 cores, round trips of 2 ms, 5 million containers and 25 million records, two generators, one run of 20 to 40 s each:

| Offered | Committed | Private p99 of the run, by generator | Handoff p99 | Every window within the limits |
|---|---|---|---|---|
| 300,000/s | all | 32, 38 | 106, 116 | for one generator; 118 ms for the other |
| 600,000/s | all | 176, 105 | 268, 197 | no |
| 1,000,000/s | 972,000/s | the largest company's queue overflowed | | no |
