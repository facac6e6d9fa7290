# Pacing by measured queueing

## Problem

[Pacing by utilization](utilization-pacing.md) saw only the processors. With [the stamped copy](stamped-copy.md), a commit takes two disk operations, and 45 nodes overloaded their one disk while half of the processors were idle.
On idle machines the same rule still delayed a handoff. Entries, batches and blocks had six rules between them, and [many voters](many-voters.md) waited twice for n² / 20 ms on any link.

All runs below are 9 x 5 nodes on one 32-core machine at 44,000 writes a second, with `--containers 100000 --verify=false`. *Cloud* adds `--sync-delay 2ms --round-trips 20`, and runs for 5 s after a warm-up of 3.
*In memory* puts the data into `/dev/shm`, which stands in for a disk of each node's own. A pair is the private and the handoff figure in ms.

## What fixed intervals show

Single cloud runs on one machine. The stages are medians.

| Entries, batches, blocks apart | Medians | `commit` | `disk_write` | Cores | Stolen |
|---|---|---|---|---|---|
| By utilization: about 4, 8, 22 | 14.5 / 139 | 8.1 | 5.5 | 14.9 | 1.9 |
| 2, each entry, 12 | 17.9 / 158 | 12.6 | 6.6 | 15.8 | 0.2 |
| 3.5, each entry, 12 | 16.9 / 145 | 10.7 | 5.9 | 15.6 | 0.7 |
| 6, each entry, 12 | 12.9 / 116 | 7.1 | 5.1 | 14.9 | 0.1 |
| 6, 6, 20 | 11.4 / 115 | 5.9 | 4.5 | 14.1 | 0.0 |
| In memory: 1, each entry, 5 | 9.6 / 111 | 5.5 | 2.1 | 19.1 | 0.5 |
| In memory: 3.5, each entry, 12 | 7.4 / 89 | 3.5 | 2.1 | 16.4 | 0.9 |
| In memory, by utilization | 7.3 / 93 | 3.2 | 2.1 | 15.6 | 0.3 |

The utilization was 0.49 to 0.55 in the first five rows, whose best interval differs from that in memory. Shorter intervals lose on the processors too.
In both places the best interval between entries is about twice the time that a commit spends in queues.

## Choice

Package `pacing` measures two delays on each node, and derives all three intervals from them.

| Resource | Its delay | It paces |
|---|---|---|
| Disk | The mean write of the log, minus the fastest of the last 5 to 10 s | Entries, batches and blocks |
| Processors | 2.5 ms × u³ / (1 - u), where u is their measured utilization | The same |
| Followers, and the links to them | The commit latency | Entries, a quarter of it apart, and blocks |
| Links to other companies | The round trip, saturated links, and the age of the unsent batches | Batches and blocks only |

- Entries are twice the sum of the two delays apart. The agent's records do not wait, and take the queued requests along.
- Blocks are max(n, 10) × (0.5 ms + 0.25 × disk + 0.6 × processors) apart, and batches half of that. Slots always overlap.
- Heartbeats carry the delay. A company uses its own, or the highest of the fastest quorum, so f companies cannot raise it.
- Each delay counts up to 4 ms. A block of up to ten voters thus waits at most 40 ms, which is below the proposer monitor's median limit.

The saturation ramps, the batches' own pacer, the batch that follows a vote, and the rule of one slot at a time between nearby companies are deleted.

| Rejected | Why |
|---|---|
| The commit latency minus its floor, as the only signal | It fits all rows above. But jitter on a company's own network would pace idle machines |
| The threads' waiting time from `schedstat` | It was 0.6 of their running time at 2,000 and at 44,000 writes a second alike, because it includes waking an idle processor |
| The agent's records wait for one or two queueing delays after the last entry | One gave 12.0 / 121 and, with 6 stolen cores, 17.2 / 144. It lengthened each vote by as much as it shortened the commits. Two gave 21 / 177 with 8 stolen |
| Three delays between entries | 14.0 / 120. The disk writes became no faster |
| The disk's delay at full weight for blocks | 120 against 110, both with three delays between entries on a quiet host |
| Six threads for each node | 13.3 / 131, with 2.1 stolen cores |

**A disk with few operations.** `intake.TestDiskWithFewOperationsGetsNoStandingQueue` models disks of 500, 1,000 and 3,000 operations a second, with writes of 0.2 to 2 ms and two for each entry.
The mean latency stays within 1.5 times that of the best fixed interval. No real throttled disk was measured.

## Many voters

With an interval of n² / 20 ms, a voter's control messages take about a fifth of 100 Mbit/s. That is now the budget: a higher stated link rate shortens the interval in proportion, down to what the queueing allows.
The earlier value remains the maximum, so the timeouts are unchanged. The interval is also at least the round trip's excess over 40 ms, which keeps distant voters as they were, and slows agents whose inboxes have a queue.

`BenchmarkThirtyOneVoters`, in virtual time with no queueing:

| 31 healthy voters | Median / p99 of a handoff | Sent, MB/s | Packets a second |
|---|---|---|---|
| 20 ms round trips and 1,000 Mbit/s, before | 151 / 175 | 4.1 | 6,300 |
| With 0.35 ms for each voter | 87 / 94 | 15.7 | 26,000 |
| **With 0.5 ms** | 90 / 102 | 12.4 | 17,100 |
| Three continents, before and after | 368 / 433 | 2.2 | 3,800 |

31 x 1 real nodes in memory, at 10,000 writes a second and 1,000 Mbit/s, had 9.9 / 132 on 21.5 cores, against 9.7 / 144 on 20.4. One machine holds their blocks at the maximum.

## The tail on one fast disk

[That regression](stamped-copy.md#the-tail-on-one-shared-disk) was the saturated disk. Runs of 10 s without delays, with the disk at full weight for blocks:

| | Medians | The worst company's p99 | Cores | Stolen |
|---|---|---|---|---|
| By utilization | 10.8 / 65, 13.0 / 76 | 43 / 191, 37 / 169 | 14.9, 14.3 | 0.6, 4.8 |
| By queueing | 9.0 / 50, 7.4 / 42 | 20 / 78, 15 / 65 | 13.3, 13.5 | 0.3, 0.0 |
| The same, and the log preallocates only what its small frames have filled | 9.5 / 53, 9.0 / 50 | 19 / 80, 20 / 84 | 13.4, 13.2 | 1.2, 0.4 |

We expected the last row to help, because a node writes as many zeros after a bulk load as that load had. It did not, and is not kept. Without any preallocation the medians were 18 / 121.

## A spike 8 s after a sandbox's start

Every cloud run had one second with a p99 of about 60 / 300, also in memory and at 2,000 writes a second. A profile showed TLS handshakes. A link's first round trip came from the kernel, which does not see the injected delay.
That sample left the minimum after 8 s. All 36 links then became long at once, and each opened 29 connections. The first estimate now includes the injected delay.

## Where the time goes now

`415356b2` also has [announced proposals](announced-proposals.md), [fewer copies on the links](links.md#no-copies-on-a-lossless-path), and clients that write to the leader.
These cloud runs took 20 s after a warm-up of 8. The column before is that of [the stage table](stages.md#where-the-time-goes-in-the-cloud-case), from another machine. A cell has the median and the p99.

| Stage | Limit | Before | Now, the middle of three runs | Now in memory, one run |
|---|---|---|---|---|
| **A private write, at the client** | 3.6 | **10.1 / 19** | **10.4 / 19** | **6.5 / 15** |
| `entry_pacing` | 0 | 1.8 / 5 | 2.0 / 6 | 1.1 / 4 |
| `commit` | 3.3 | 5.6 / 12 | 5.9 / 12 | 3.4 / 9 |
| **A handoff, at the client** | 64.5 | **113 / 138** | **100 / 120** | **87 / 105** |
| `entry_pacing` | 0 | 5.0 / 15 | 4.8 / 13 | 3.6 / 10 |
| `commit` | 3.3 | 5.7 / 12 | 5.9 / 12 | 3.3 / 9 |
| `proposal` | 20.4 | 41.6 / 57 | 30.9 / 42 | 29.8 / 40 |
| of which `block_pacing` | 0 | 11.1 / 24 | 8.2 / 16 | 7.1 / 15 |
| `vote_commit` | 3.3 | 7.0 / 15 | 8.1 / 15 | 5.1 / 13 |
| `vote_exchange` | 10.2 | 12.2 / 18 | 11.6 / 17 | 11.7 / 16 |
| `second_vote_commit` | 3.3 | 7.1 / 14 | 6.7 / 12 | 3.9 / 10 |
| `second_vote_exchange` | 10.2 | 12.2 / 18 | 11.9 / 17 | 11.9 / 16 |
| `weave_commit` | 3.3 | 6.8 / 14 | 6.1 / 12 | 3.7 / 9 |
| `certificate` | 10.2 | 12.7 / 19 | 12.4 / 18 | 12.4 / 17 |
| `disk_write` | 3.0 | 3.9 / 9 | 4.3 / 8 | 2.1 / 4 |
| Cores of all nodes | | 14.8-15.6 | 13.3-14.2 | 15.6 |

The worst company's p99 was 67 to 75% of that of 0.5.0 in the run before for private writes, and 62, 66 and 97% for handoffs.

**The shared disk stands in the way of 8 / 85.** It adds 2.2 ms to each write, and pacing hardly lowers that. The likely reason is that all companies vote at the same moment, so that 54 writes enter one queue.
Without it, the medians are 6.3-6.5 / 84-87. An unsafe build that omitted the copy of each frame had 8.6 / 97 before announcements, and 6.3 / 40 with a p99 of 13 / 60 without delays.
A commit could write only its stamped copy, and the frames later and together. The last writes would then be detected but not repaired after damage, so that was not built.

**Cores.** Without delays, the nodes take 12.1 to 13.0 cores against the 13.6 to 14.3 of 0.5.0, and 10.4 with `--min-commit-interval 5ms`, at medians of 7.6 / 50. A profile is flat: the log's writes have 15%, and nothing else over 11%.
At 2,000 writes a second in memory, an earlier version of the pacing spent 14.4 cores instead of 10.4 to gain 4 ms for a handoff, because it uses processors until they have a queue.

**A tail at 300,000 writes a second,** whose cause was [the SDK's moves](slow-nodes.md#moves-that-a-late-read-caused). On `415356b2` the handoffs' p99 was 185 and 195 ms, in every second. On `bf672648` with the announcements it was 113 and 117, on another machine. The medians and the stages from `entry_pacing` on
were about equal, so some handoffs wait for a second round in `preparation` or in the client. A comparison of `093ace1d` with a later commit showed nothing, because its host stole 3 to 17 cores and both commits were overloaded.
