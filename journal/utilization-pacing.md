# Pacing by the processors' utilization

## Problem

The interval between log entries was 1.5 commit latencies, between 1 and 6 ms, with two entries in flight. That rule took a slow commit
for a busy machine. With 3 ms syncs it chose 6 ms on idle processors, a batch waited three such intervals, and a marker waited for one.

## Choice

One pacing interval grows in proportion to the utilization of the leader's processors. Entries, batches and blocks are spaced by multiples of it.

- The utilization is that of all processes on the node's processors, because colocated nodes must back off together. Under a quota those
  look idle, so the node's own share of `GOMAXPROCS` counts if it is higher.
- A sequential client gains nothing from a wait. If no request arrives during a commit, the next one is proposed at once.
- Eight entries may be in flight while they hold under 128 KiB. Larger ones keep the limit of two to four, because a vote waits for all bytes before it.

The interval is 8 ms times the utilization. Batches are two intervals apart, and blocks five, within 5 to 25 ms.

## Measurements

9 x 5 nodes on one 32-core machine, single runs of 6 s with 100,000 containers and no read-back. Pairs are the private and the handoff
p99 of the worst company in ms. The host's stolen time varied so much that only rows with similar values compare. These runs had 10 ms
times the utilization, at most 6 ms, and three intervals for each batch. The sandbox's timer slack still added up to 1 ms to `--sync-delay`.

| Load | Variant | p99 | Cores | Stolen |
|---|---|---|---|---|
| 44,000/s, 3 ms syncs | Two syncs, one in flight | 80 / 397 | 11.8 | 9.4 |
| | One sync, one in flight | 39 / 193 | 12.2 | 8.7 |
| | Four in flight; the medians fell from 22.5 / 143 to 17.9 / 108 | 44 / 188 | 12.8 | 8.4 |
| | Pacing by utilization | 20.6 / 92 | 12.7 | 1.0 |
| | The same with half the interval | 24.2 / 109 | 14.1 | 1.2 |
| | Slots always overlap, three intervals for each block | 23.4 / 106 | 13.7 | 1.5 |
| 44,000/s | Pacing by latency | 18.2 / 72 | 14.6 | 2.4 |
| | Pacing by utilization | 14.7 / 63 | 13.3 | 1.0 |
| | The same with half the interval | 15.8 / 57 | 15.8 | 0.8 |
| | 14 ms, two intervals for each batch and three for each block | 14.7 / 55 | 13.1 | 0.4 |
| 300,000/s | Pacing by latency | 92 / 438 | 20.9 | 3.4 |
| | Pacing by utilization, at most 6 ms | 40 / 125 | 19.8 | 0.2 |
| | At most 10 ms | 32 / 113 | 19.4 | 0.1 |

We expected shorter intervals to lower the p99 while half of the cores were idle. They cost 1.4 to 2.5 cores, and raised the private p99.

Two more waits preceded the leader. The SDK stretched its interval to half the commit latency, so a slow disk made it wait 4 ms. A follower
sent the private call of a frame at once, and held the shared one for a timer: 175 timers for 232 frames a second in one trace.

With those two fixed, the final constants, the preallocated segments and an exact delay, each variant changes one thing. One binary, runs as above:

| Load | Variant | Median | p99 | Cores | Stolen |
|---|---|---|---|---|---|
| 44,000/s, 3 ms syncs | `paxos` | 9.0 / 53, 8.8 / 52 | 15.6 / 75, 15.8 / 73 | 13.9, 13.3 | 0.2, 0.1 |
| | `raft` | 8.9 / 53, 9.5 / 56, 12.2 / 73 | 18.9 / 90, 17.3 / 78, 27.1 / 114 | 13.5, 13.9, 14.5 | 0.1, 0.7, 4.1 |
| | One sync in flight | 13.1 / 82 | 21.2 / 104 | 12.8 | 1.4 |
| | One in flight, and two syncs for each commit | 20.6 / 128 | 30.1 / 163 | 10.9 | 0.0 |
| | No preallocation | 10.4 / 66 | 52.7 / 176 | 14.1 | 1.1 |
| | The SDK's earlier interval | 10.3 / 57 | 18.6 / 83 | 13.4 | 0.7 |
| | 4 ms times the utilization, the same blocks | 9.1 / 60 | 20.4 / 91 | 15.5 | 0.6 |
| | 12 ms, and four intervals for each block | 9.7 / 53 | 16.6 / 72 | 12.3 | 0.1 |
| | 6 threads instead of 3 | 9.0 / 54, 12.0 / 72 | 15.9 / 79, 29.7 / 132 | 13.9, 14.2 | 0.4, 4.3 |
| | Timer slack of 0.2 ms | 9.1 / 53, 11.1 / 65 | 16.2 / 73, 24.3 / 126 | 15.3, 16.0 | 0.0, 2.5 |
| 44,000/s | `raft` | 5.5 / 33 | 10.9 / 52 | 14.1 | 0.1 |
| 300,000/s | `raft` | 14.5 / 74 | 58 / 138 | 21.3 | 0.0 |

The target of 16 / 85 held in both runs of `paxos` and in none of the three of `raft`. Their medians are equal on a quiet host, and the cause of
the different tails is not known. A sync occupies one of a node's three threads until the runtime notices it, but more threads left the median unchanged.
The follower's dispatch was not measured alone. The run at 300,000/s is worse than the earlier 40 / 125 on 19.8 cores; the SDK's more frequent
frames are a likely cause, but other changes lie between the two.

## The commits of a handoff

Six are serial: the batch, the proposal, the prepare, the commit vote, the weave and the marker. P8 needs the first four before their
messages leave, P2 the weave before the checkpoint is signed, and P6 the marker before the entry is shown. None was removed. The marker
commits while the certificate forms, so merging it into the weave would save less than one commit.

## What is left

9.4 cores at 44,000 writes a second are out of reach for pacing. A profile of all nodes at 22,000 is flat: the agent 16%, the log's writes 15%,
the mesh's readers 14%, apply 11%, the Go scheduler 9% and the shared lane 8%.

45 nodes with no load take 1.3 cores on a quiet machine, and a follower has 580 context switches a second. Aligning the periodic tasks to
common ticks took 1.72, 1.62 and 1.75 cores to 1.62, 1.47 and 1.61, side by side on a busy machine, and 3.56 to 3.29 at 100 writes a second.
The target is 1.5. A follower still receives 40 heartbeats and placement reports and sends 16 probes a second, and reading `/proc` takes
13% of the idle time. Those would have to slow down on an idle node, which delays the detection of a slow leader.

## A regression on a busy host

While the host stole 5 to 10 cores, alternating runs at 44,000 writes a second gave:

| Commit | p99 | Cores |
|---|---|---|
| `3455f9a` | 18 / 63, 17 / 65, 14 / 56 | 11.5 |
| `bc76be35` | 34 / 121, 26 / 117, 49 / 201 | 14 to 15 |

**This is not fixed, and its cause is not proved.** The wake-ups below are the suspect. Stolen time also counts as utilization, and so lengthens every interval.

## Wake-ups and system calls

One run of `bc76be35` on 11 shared cores, at 25,000 writes a second. Eight companies had one node, and the measured one had five nodes of three threads
and a fifth of the traffic. Calls are for each second, from `perf stat` over 2 s. Cores and the idle columns are from `schedstat` over other periods of 3 s.

| Node | Disk writes | System calls | `futex` | `epoll_pwait` | `read` | `write` | `nanosleep` | Context switches | Cores | Idle: switches | Idle: cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Leader | 424 | 24,599 | 5,109 | 5,884 | 7,963 | 3,615 | 1,173 | 7,949 | 0.47 | 911 | 0.049 |
| Follower with the client | 202 | 16,226 | 4,786 | 3,605 | 3,471 | 2,489 | 1,077 | 6,104 | 0.32 | 470 | 0.025 |
| Follower | 447 | 6,985 | 2,175 | 1,397 | 1,110 | 503 | 634 | 3,875 | 0.16 | 444 | 0.022 |
| Follower | 305 | 5,571 | 1,752 | 1,171 | 872 | 374 | 510 | 2,847 | 0.15 | 436 | 0.023 |
| Follower | 41 | 2,807 | 882 | 700 | 424 | 154 | 312 | 1,356 | 0.17 | 450 | 0.024 |

For each disk write of its leader, the company makes 133 system calls and 52 context switches. A commit alone needs about 22 and 9: three syncs, and six
messages with a write, a poll and a read each. They are the request, two appends, two acknowledgements and the commit notice. That floor omits the frames of
clients and of other companies, and the two nodes that handle those make 73% of the system calls.

Processor time was 48 to 60 µs for each context switch on all 13 nodes, loaded or idle. In the company's profile, switching to a thread took 18%, the Go
scheduler 18% with its system calls, and the runtime's monitor thread 6%; these overlap. The two lanes took 17%, and the first use of heap pages 5%.

These changes follow from the counts. [The next entry](commit-tail.md) measures them, and keeps the second and the third:

- Fewer frames from the SDK. The follower with the client costs twice as much as the others.
- A follower without clients applies at the next heartbeat, and not at each append.
- A marker joins the next paced entry instead of causing one.
- The probes of all companies share one tick, and followers send each other fewer placement reports.

## Saturated processors

At 400,000 writes a second, 50 to 90 threads were runnable while a fifth of the processors idled. Each row below adds a fixed interval to the one above. They are single runs of
8 s in this order, with the median / p99 of all companies. The host became faster meanwhile: the last variant gave 15 / 30 and 83 / 125 on 20.2 cores four minutes later.

| Variant | Private | Handoff | Cores | Stolen |
|---|---|---|---|---|
| Blocks at most 25 ms apart | 35 / 96 | 135 / 219 | 23.2 | 0.7 |
| Blocks every 50 ms | 30 / 82 | 139 / 214 | 22.8 | 0.5 |
| Entries 5 ms further apart | 24 / 65 | 121 / 178 | 21.5 | 0.1 |
| SDK frames at least 4 ms apart | 21 / 48 | 105 / 158 | 20.9 | 0.0 |
| Bundles every 30 ms instead of 10 | 20 / 47 | 103 / 156 | 20.6 | 0.0 |
| Instead: 35, 2, 3 and 50 ms | 17 / 38 | 90 / 126 | 22.0 | 0.0 |
| 500,000/s: 50, 5, 4 and 30 ms | 26 / 73 | 129 / 196 | 23.5 | 0.0 |
| 500,000/s: 50, 9, 6 and 60 ms | 27 / 67 | 126 / 178 | 23.2 | 0.0 |

The leader now computes a saturation from 0 to 1. It is the product of a ramp from 55 to 70% utilization and one from 1 to 4 MiB/s of its own log, because a light load gains nothing by
waiting on a machine that others keep busy. It adds up to 5 ms between entries and 20 ms between blocks. A block thus waits at most 45 ms, which is below the proposer monitor's
median limit, so voters of earlier releases need not know of it.

The SDK does not know the utilization. Its interval is now half of the commit latency beyond 8 ms, up to 4 ms, and a commit no longer shortens that. The latency at 44,000 writes a second is 5.5 ms, or 9 ms with
slow syncs, so nothing changes there. A company whose commits take 16 ms for another reason, such as distance, pays up to 2 ms on average. A field in the reply would avoid that, and was not built.
