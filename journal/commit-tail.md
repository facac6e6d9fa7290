# Where a commit spends its time with 3 ms syncs

## Problem

With `--sync-delay 3ms` at 44,000 writes a second, a private write had a median of 9 ms and a p99 of 17 to 20, against a target of 16.
[The pacing entry](utilization-pacing.md) suspected wake-ups, and syncs that occupy a node's three threads.

All runs are 9 x 5 nodes on one 32-core machine, 5 s each with 50,000 containers unless stated, with the variants in rotation.
Pairs are the private and the handoff p99 of the worst company in ms. Stolen time moves them more than any variant does, so the tables
hold only runs with at most 0.2 stolen cores. With 0.3 to 0.7 the variants had 15 to 23 ms, and with 1 to 3.6 they had 22 to 27.

## The stages

Histograms in shared memory timed each stage in all processes, after the first two changes below.

| Stage | Each second | Median | p90 | p99 |
|---|---|---|---|---|
| Private write, from its intended start | 40,000 | 8.8 | | 14.5 |
| Its frame, from the SDK and back | 7,800 | 7.8 | 10.1 | 13.1 |
| In the follower that the client called | 7,800 | 7.2 | 9.4 | 12.0 |
| Waiting for a paced entry | 7,700 | 1.5 | 3.2 | 4.1 |
| Proposal to commit | 3,000 | 5.0 | 6.2 | 8.8 |
| Waking the goroutine of a sync | 10,500 | under 0.05 | 0.1 | 1.1 |
| The injected delay | 10,600 | 3.1 | 3.2 | 3.9 |
| **The real write** | 9,900 | 1.1 | 2.0 | 3.4 |
| Waking apply; apply | 7,200 | under 0.05; 0.1 | under 0.05; 0.4 | 0.4; 0.9 |

**The suspicion was wrong.** The Go scheduler adds little. The disk that 45 nodes share adds 1.1 ms to the injected 3, and a commit waits for the
slowest of three such writes. A likely reason is that all companies vote at the same moment, so that 27 writes enter one queue.
In runs that missed the target, the real write's p99 was 5 to 8 ms. With 3.1 stolen cores and no delay its median was 2.0 ms, and a commit's
3.0 instead of 1.7. So a busy host slows the virtual disk too, which may be a part of the regression against 0.1.0. That regression is not fixed.

## Each change alone

| Variant | p99 | Cores | Kept |
|---|---|---|---|
| Before | 18.3 / 78, 16.9 / 74; `paxos` 17.9 / 74, 16.6 / 72 | 14.0, 13.2; 13.5, 13.3 | |
| A follower without clients applies only with the bundles, every 25 ms | 15.7 / 71 | 13.1 | yes, every 20 ms |
| A marker joins the next paced entry | 15.2 / 72 | 13.4 | yes |
| SDK frames 2 ms apart; the median rose by 0.6 ms | 17.0 / 75 | 13.0 | no |
| Socket calls that bypass the Go scheduler | 16.1 / 75 | 13.2 | no |
| Those four together | 15.8 / 69, 16.1 / 71 | 11.8, 11.9 | no |
| No CPU affinity | 16.8 / 75, 17.7 / 82 | 13.7, 14.1 | no |

The first version of the deferred apply added a flag to the heartbeat, which nodes of the same protocol version would have refused. The kept one
needs none: every follower applies when a heartbeat announces a commit index, and one with clients gets a heartbeat at each commit.
The price is that a follower whose clients only read or watch can be 20 ms behind, instead of 10.

A second series started from the two kept changes.

| Variant | p99 | Cores |
|---|---|---|
| As kept | 15.4 / 73, 15.1 / 71 | 13.4, 13.3 |
| A sync releases its processor at once (`entersyscallblock`) | 16.0 / 78, 15.6 / 72 | 14.1, 13.8 |
| That and raw socket calls, as in the next five rows | 19.2 / 84, 16.4 / 74 | 14.6, 13.6 |
| 2 threads | 16.1 / 74, 15.3 / 72 | 13.6, 13.2 |
| A timer slack of 1 ms only for the runtime's monitor thread | 17.5 / 78, 16.1 / 69 | 14.1, 13.9 |
| 5 ms times the utilization between entries, instead of 8 | 20.4 / 97, 18.3 / 82, 16.2 / 79 | 15.7, 15.3, 15.2 |
| Three eager followers | 18.3 / 80, 15.9 / 74 | 14.8, 14.3 |
| Preallocation in steps of 2 MiB | 16.2 / 74, 16.8 / 77, 17.4 / 90 | 13.7, 13.2, 13.5 |
| 6 threads | 17.3 / 77, 14.7 / 71 | 13.7, 13.2 |

None of those is kept. Releasing the processor cut the p99 of a sync's wake-up from 1.1 to 0.5 ms, and nothing else. Whatever adds disk writes raises the p99.
Fewer entries save processor time but miss the target: 12 ms times the utilization gave 16.9, 17.4 and 16.6 ms on 12.3, 11.7 and 12.1 cores.

## Keeping the eager followers, and a busy host

Equally fast followers can alternate at each periodic selection, and one that has synced large bundles has no preallocated space. Replacing an eager follower
only after six lost selections in a row should therefore have spared the disk. Its one comparison met a busy host. Runs of 10 s with 100,000 containers,
alternating with `7f6bc33e`; the stolen cores are in brackets:

| Load | `7f6bc33e` | Six lost selections |
|---|---|---|
| 3 ms syncs, `raft` | 99 / 424 (14.0), 62 / 264 (11.6), 25 / 121 (5.2) | 62 / 291 (11.3), 45 / 191 (10.1), 29 / 132 (6.8) |
| 3 ms syncs, `paxos` | 87 / 365 (12.8), 42 / 183 (10.3), 24 / 106 (5.0) | 65 / 266 (12.5), 32 / 138 (7.8), 28 / 127 (6.9) |
| No delay | 60 / 234 (12.2), 38 / 148 (11.2), 20 / 89 (5.8) | 53 / 227 (12.3), 56 / 227 (12.7), 22 / 101 (6.8) |
| 100 writes a second for 3 s, in cores | 4.3, 3.9, 4.0 | 4.4, 4.0, 3.1 |

The p99 follows the stolen time, and the change shows no gain beyond it, so it is not kept. The two engines do not differ either.
**The target of 16 / 85 is met only narrowly, in two short runs of `raft` on a quiet host.** No quiet run of `paxos` followed the two kept changes.

## Idle nodes

At 100 writes a second the nodes made 3,200 disk writes and 67,000 context switches a second on 3.6 cores, beside other work. Without load they
took 1.1 cores: a third in the Go scheduler, and a sixth in the runtime's monitor thread. By estimate, most of the rest is the four or five entries that each
of nine handoffs a second costs each company, with their bundles and end markers. 1.5 cores would need longer waits for a lone handoff.

Sending the probes of all companies on one tick cut the idle context switches from 23,500 to 20,500 a second, and aligning the keepalives too to 19,500.
The processor time did not change beyond the noise. One run of the transport's tests under `-race` then died of a signal, with no report of a race. We suspect
that `testing/synctest` shares one race context among simultaneous timers, but did not prove it. The change is not kept.

## The release

On quiet hosts, the [runs of `6517eb56`](../docs/performance.md#one-machine) with 3 ms syncs met 16 / 85 in six of seven with `raft`, and in eight of ten with `paxos`. Two of those three misses were the first run on a new machine,
and the third had 17 / 72. The margin is about 1 ms: all three further runs with `paxos`, in which the host stole over a core, missed the target.
