# Measuring the stages of a write

## Problem

[The first table](time-breakdown.md) timed no round inside a node. It counted syncs and messages by adding delays, and got seven messages where there are five.
Later analyses patched a trace into the program, so no operator had one, and each went out of date.

## Options

| Option | Verdict |
|---|---|
| Each node times its own parts, independently | Rejected. The leader's histograms count entries and the follower's count calls, so they do not add up, and nobody times the way between them. |
| Timestamps from all nodes, joined afterwards | Rejected. It needs common clocks to a tenth of a millisecond, also between companies. |
| The leader reports on every message | Rejected. A company forwards about 1,000 messages a second, and a leader's own unbatched clients one for each call. |
| **The answering node traces every nth call, and the leader reports durations four times a second** | Chosen. The rest of the latency is `forwarding`, so each trace adds up exactly, and can become spans. |

A handoff is followed on its own company's leader only. The proposer's pacing and commit lie within `proposal`, and are measured apart on the proposer, so no company has to believe another's times.

- The proposer's own handoffs first shared the stages of the others. On four companies that gave `proposal` a median of 25 ms although three of them had 47 to 51. They now have two stages of their own.
- The benchmark first detected a restart for each histogram, by a bucket that fell. A busy bucket hid it and doubled a weight. It now compares the process's start time.
- Each node traces equally many calls, so the benchmark weighs the companies by their rates. The sum of the stages' means was within 0.4 ms of the independently measured mean for private writes, and 2 ms for
  handoffs, in eight runs without a stall. With stalls it was up to 0.7 and 9 ms higher.

**Cost.** These are the shares of 40 s of CPU profiles that lie in the tracker, its hooks and its histograms, on 4 x 3 nodes with the delays below. The largest company had about the rate that it has in the brief's load.

| | Leaders | Followers |
|---|---|---|
| 22,000 writes a second | 1.3% | 0.7% |
| 6,000 unbatched | 1.6% | 1.1% |

With twice as many traces and a lookup of the label for each sync, single profiles of 18 s had 1.0 to 2.6%. A scrape has about 620 lines and took 3 to 4 ms.

## Where the time goes in the cloud case

```sh
nerova bench --rate 44000 --sync-delay 2ms --round-trips 20 --warmup 4s --duration 20s --verify=false
```

9 x 5 nodes and the generator shared one 32-core AMD EPYC machine with one disk, under the default limits. Answers were checked as they came, with no violation. No limit was reached, and no company elected a leader.
The first two columns differ only in the number of syncs, and alternated three times on one machine. The third has the [idle flush](#the-tail), and ran four times on another, quieter one, so its medians do not compare with theirs.
A cell has the median and the p99 in ms, each the median of the runs.

The limits follow from a synced write of 3.0 ms, which is the 10th percentile of the measured ones, and round trips of 0.3 and 20.4.

| Stage | Limit | Two syncs | One sync | One sync, after the load's flush |
|---|---|---|---|---|
| **A private write, at the client** | 3.6 | **19.6 / 64** | **12.2 / 45** | **10.1 / 19** |
| On the node | 3.3 | 15.4 / 53 | 9.8 / 31 | 8.5 / 16 |
| `forwarding` | 0 | 0.3 / 6.2 | 0.5 / 5.3 | 0.4 / 4.2 |
| `entry_pacing` | 0 | 2.0 / 8.9 | 2.1 / 6.4 | 1.8 / 5.1 |
| `commit` | 3.3 | 12.6 / 48 | 6.7 / 34 | 5.6 / 12 |
| `apply` | 0 | 0.1 / 1.4 | 0.1 / 0.8 | 0.1 / 0.6 |
| **A handoff, at the client** | 64.5 | **162 / 336** | **123 / 285** | **113 / 138** |
| On the node | 64.2 | 156 / 333 | 120 / 268 | 111 / 137 |
| `forwarding` | 0 | 0.4 / 6.0 | 0.6 / 5.4 | 0.5 / 4.3 |
| `entry_pacing` | 0 | 8.8 / 45 | 6.1 / 29 | 5.0 / 15 |
| `commit` | 3.3 | 12.7 / 51 | 6.8 / 35 | 5.7 / 12 |
| `proposal` | 20.4 | 52.8 / 111 | 44.8 / 80 | 41.6 / 57 |
| of which `block_pacing` | 0 | 13.5 / 33 | 12.3 / 28 | 11.1 / 24 |
| of which `proposal_commit` | 0 | 14.1 / 47 | 7.3 / 34 | 6.4 / 13 |
| `vote_commit` | 3.3 | 14.1 / 52 | 8.1 / 36 | 7.0 / 15 |
| `vote_exchange` | 10.2 | 12.6 / 24 | 12.5 / 25 | 12.2 / 18 |
| `second_vote_commit` | 3.3 | 13.9 / 51 | 8.2 / 37 | 7.1 / 14 |
| `second_vote_exchange` | 10.2 | 12.6 / 24 | 12.5 / 24 | 12.2 / 18 |
| `weave_commit` | 3.3 | 13.8 / 49 | 7.9 / 37 | 6.8 / 14 |
| `execution` | 0 | 0.7 / 4.3 | 0.7 / 4.0 | 0.6 / 2.8 |
| `certificate` | 10.2 | 13.2 / 26 | 13.1 / 25 | 12.7 / 19 |
| `marker` | 0 | 1.3 / 34 | 0.0 / 24 | 0.0 / 4.3 |
| `log_sync` | 3.0 | 10.3 / 32 | 5.4 / 22 | 4.6 / 11 |
| `disk_write` | 3.0 | 4.1 / 15 | 4.6 / 19 | 3.9 / 9.1 |
| The medians of the runs, private; handoff | | 18.6-20.0; 157-162 | 12.2-14.9; 122-136 | 9.7-12.4; 110-122 |
| Their p99 in the worst company and window | | 65-117; 324-401 | 76-95; 367-397 | 18-38; 135-197 |
| The handoff's median and p99 on the node, in the median company; in the last | | 158 / 335; 160 / 340 | 121 / 267; 124 / 353 | 113 / 136; 115 / 143 |
| Cores of all nodes; stolen | | 13.4-13.8; 0.5-3.6 | 15.2-15.6; 0.8-3.1 | 14.8-15.6; 0.0-1.8 |
| The median leader's cores: computing, system calls, waiting for a processor | | 0.40, 0.26, 0.54 | 0.45, 0.27, 0.61 | 0.46, 0.27, 0.53 |
| The median follower's | | 0.12, 0.07, 0.18 | 0.13, 0.08, 0.21 | 0.12, 0.07, 0.18 |
| Syncs in progress on the median leader; follower | | 3.1; 1.8 | 1.8; 1.0 | 1.5; 0.8 |

`preparation` and `dispatch` had a p99 under 0.5 ms. A node has three threads, so a leader is idle for 58% of their time, and a follower for 88%.

**No company is last for a reason of its own.** Their medians lie within 4 ms of each other, because they share the disk and the processors.

**One sync gains 7 ms for a private write and 39 for a handoff,** and costs 1.5 cores. With the load's flush in the run, it did not lower the worst window's p99.

**What stands in the way of 8 / 85.** The third column's handoff is 47 ms above its limit on the node:

| Part | ms |
|---|---|
| Pacing of the batch and of the block | 16 |
| Four commits of 5.7 to 7.1 instead of 3.3. The median disk write takes 0.9 more than the limit, and a commit waits for two on each of three nodes | 13 |
| Five messages, with the wait for the seventh company, and with the sandbox's timer slack of 1 ms | 10 |
| The proposer's commit | 6 |
| Forwarding and execution | 1 |

A private write is 6.5 ms above its limit: 2.3 in the commit, 1.8 in pacing, 1.3 in the SDK and the generator, and 0.5 in forwarding and apply. Medians do not add up exactly.

## The tail

After a warm-up of 4 s, the handoff's p99 was 1.9 to 2.5 times its median. The p99 of each second showed 230 to 550 ms in most of the first 6 to 9 seconds, and 135 to 210 in most later ones.
The generator's lag stayed under 8 ms. In the table the tail was in the commits, and equal in all companies, which points to the disk.

**The cause was the first flush of the loaded fleet.** A million containers are 60 MB on each node, and only half of a flush by their size. The flush for their replay time is postponed until 10 to 20 s after the node's start,
which is when the run begins. So the 45 nodes wrote up to 2.7 GB in its first seconds. On six nodes, the tables' directories showed it: 360 MB arrived between the first and the ninth second.

| Change | The handoff's p99 over its median | Kept |
|---|---|---|
| Before | 1.90, 2.34, 2.46 | |
| A node flushes once it is idle after much work, and the benchmark waits 2 to 3 s for that | 1.19, 1.22, 1.23, and 1.49 with 1.8 stolen cores | yes |
| Also pace the log's preallocation by three times the bytes of its frames | 1.23, 1.27, 1.30, 1.33 | no |

The first two rows come from different machines, and more time was stolen on the first. We did not repeat the first row on the second machine.

The preallocation was our first guess. After the load's large frames, six nodes wrote 71 MB of log in the first second instead of 16. Pacing it lowered the private p99 of that second from 30-44 to 25-28 ms, but spread the same zeros over the
later ones, where the disk writes' p99 rose in two of four pairs of runs.

A flush under a steady load still competes with the commits, since it has no budget of disk time.

**The first second has another cause.** Its handoff p99 is 390 to 510 ms, and the table of a run of 1 s has the excess in `preparation`. An idle node's lease on the encryption keys has expired, so its first custody
operations wait for an empty batch to be certified. That is not changed: a payload is readable once its batch is broadcast, so a node must know before it encrypts that no reader's key was replaced.
Only a renewal while idle would avoid the wait, at one empty batch of each company every second or so.

## The generator's first ten seconds

On separate machines, from 350,000 writes a second on, every second one of a generator's first 8 to 10 s had a private p99 above 130 ms. We found a defect with that duration, but did not reproduce the spikes.

The generator touched its heap, collected with no goal, and then set its memory limit. Go scales the memory that it retains by the ratio of the new goal to the last one, which was nearly 0. So it released touched pages until its next collection,
which is planned for 10 s later. A test that allocated at the planned rate showed it:

| | Released during the first cycle | At its end |
|---|---|---|
| The limit after the collection | 6 MiB a second | 257 MiB |
| The limit before it, and 94% of the heap touched | None | 20 to 52 MiB |

The virtual machine's kernel reports free pages to its host every 2 s, which would explain the period; that link is a guess. The progress lines now have the generator's lag, which will tell the generator from the nodes.
