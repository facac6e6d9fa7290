# Scale on separate machines

## Problem

One machine hides what limits a deployment: all nodes share its cores and disk, and its network is free. These runs put each
node on a virtual machine of its own, to find which node limits throughput and what grows with history.

## The machines

Firecracker VMs on AMD EPYC hosts that other jobs shared. Their network is a tunnel in user space: round trips of 2 to 3 ms,
100 MB/s between two machines and 326 MB/s from one to four. The tunnel uses the VM's own cores. A leader with 2 cores whose
process used 0.85 of one was 96% busy when measured from outside. Latencies are therefore far above those of a real LAN, and
the same run varied by a factor of two or more in p99. Every figure is from `nerova bench --profiles`, on 9 x 5 nodes with defaults, on the code as it was during the tuning.

## An hour at 44,000 writes a second

45 machines of 2 cores, before most of the tuning (commit 9ae19e2). 44,006 writes a second were committed, none failed, and 276 million entries were
read back with no violation. There was no election and no view change. One company had an archive directory and a `local_size` of 1 GiB.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Largest resident memory, MiB | 595 | 730 | 782 | 882 | 973 | 1,012 |
| Most open files | 46 | 55 | 59 | 76 | 79 | 82 |
| Data directory of the largest company, MiB | 771 | 1,402 | 2,004 | 2,610 | 3,207 | 3,837 |
| Of the company with the archive | 735 | 1,263 | 1,381 | 1,466 | 1,435 | 1,532 |

A shared entry took 79 bytes on disk, and a private one 67 with its 200-byte value. Private p99 was 60 ms over the hour and handoff p99 206 ms. In 275 of
the 360 windows some company's private p99 exceeded 50 ms (the worst was 369 ms), with no upward trend: the tunnel had saturated these leaders. With 4 cores the same load gave 20 to 46 ms in most runs.

**Memory had not levelled off after an hour**, and passed 1 GiB during the read-back. The caches fill slowly, and Go doubles whatever is live, although
these caches cost a collection almost nothing. `tuning/headroom.go` now caps that headroom at 192 MiB, or at 2 s of allocation if that is more. With full caches, two followers
that had it used 682 and 693 MiB, and the other 34 used 967 to 1,035. The hour was not repeated.

## A node that is behind

One company had five machines of 4 cores, and the other 40 nodes shared five of 8. One follower was killed while its company
committed private puts of 16 bytes over a million keys, 15 bytes each on disk. It was started under the standard mix at 44,000 a
second. p99 is that of the worst company and 10 s window.

| Behind | By | Bytes moved | Serving after | Private p99 | Handoff p99 |
|---|---|---|---|---|---|
| 2.7 million, before pacing | the log | | 7.0 s | 156 ms | 350 ms |
| 3.2 million, three runs | the log | 80 MiB | 5.6, 6.1, 6.2 s | 29, 35, 28 ms | 109, 123, 111 ms |
| 30 million | a copy | 611 MiB | 12.9 s | 31 ms | 108 ms |
| 300 million | a copy | 4,672 MiB | 81.6 s | 46 ms | 139 ms |
| 349 million, empty disk, two runs | a copy | 5,600 MiB | 78.7, 82.8 s | 27, 41 ms | 120, 133 ms |

The copy ran at 60 to 75 MB/s with 2.4 of the 4 cores busy, which is about 4 million verified entries a second. Entries of the
standard mix are four times as large, and 300 million of them were not tried: they exceed these machines' disks.

**The smallest case was the one that failed.** The copy is rate-limited, but the log was not: the leader read and sent a returning
follower's backlog as fast as it was acknowledged. `companylog/backlog.go` now drains it at 24 MiB/s plus twice the rate of new
proposals, unless a commit is waiting for that follower. It costs no time, since the follower applies more slowly than that.

## Growth

One follower. A read is `GET /v1/entries/POSITION` at 1,000 random positions, from a client on the node that needs 0.25 ms for `/healthz`.

| Entries | Restart after `kill -9` | Median read: files cached, not cached | Open files | Memory of the company's nodes under load |
|---|---|---|---|---|
| 2 million | 1.5, 1.3, 1.3 s | 0.46, 0.62 ms | 42 | 195-357 MiB |
| 36 million | 3.0, 1.6 s | 0.52, 0.68 ms | 116 | 601-676 MiB |
| 337 million | 3.7, 0.8, 0.7 s | 0.64, 0.66 ms | 539 | up to 759 MiB |
| 351 million | 2.9, 1.7, 1.9 s | 0.69 ms | 563 | up to 714 MiB |

A restart replays the log since the last flush, so it depends on when the node was killed. The open files looked like a leak in
the catch-up, and were not: 473 were state tables, which Pebble opens at its start. Each flush adds small tables of request ids that no
compaction merges. They follow the 24-hour window, not the history, and at most 1,000 are open. [Request id expiry](request-id-expiry.md) follows them further.

With **50 million containers** on 45 machines of 4 cores, the state was 862 MiB, a restart took 1.3 and 1.4 s, and no node exceeded 1,129 MiB before the headroom cap. The standard mix over 10 million
of them had a private p99 of 24 ms and a handoff p99 of 100 ms (69 and 187 ms in the worst window).

Registering them showed the cost of an uncached row, which apply reads from Pebble one at a time. In scattered order the rate fell from 113,000 a second to 51,000 at 11 million
containers. Reading a batch's uncached rows on four goroutines gave 51,000 to 59,000 for 70% more CPU, since each read then took longer, so it was dropped. The 50 million were finally
registered in ascending order, by a modified generator, at about 110,000 a second.

## A company that is behind

45 machines of 4 cores. All five nodes of one company were killed while the others committed 200,000 handoffs a second over a
million containers. They restarted with two sources in `false-history` mode and 44,000 writes a second going on, 1,320 of them their own.

| Behind | Entries a second | Its private p99: whole run, worst window | The others' private and handoff p99 |
|---|---|---|---|
| 6.3 million | 217,000 | 47, 54 ms | 21, 87 ms |
| 8.3 million | 193,000 | 65, 76 ms | 20, 87 ms |

The goal of 500,000 is missed. The apply goroutine was 67% busy at 3.1 µs an entry, and 39% of that was state reads, since a restart
empties the cache. It idles because the weaving window of 8,192 entries holds about one block. With a window of 16,384 the followers'
apply goroutines were saturated, they lagged and stopped serving, and the one second of private p99 that we sampled was 111 ms. So the window stays.

## Capacity

45 machines of 4 cores and four generators, each with a quarter of the rate, keys and containers. The figure is the worst generator's.

Commit 4d6f262, one run of 60 s at each rate, p99 in the worst company and window. In the faulty runs the proposer equivocated and another company was silent.

| Writes a second | 300,000 | 350,000 | 400,000 | 450,000 | 500,000 |
|---|---|---|---|---|---|
| Private p99, healthy | 39 ms | 42 ms | 50.2 ms | 93 ms | 88 ms |
| Handoff p99, healthy | 140 ms | 156 ms | 156 ms | 219 ms | 253 ms |
| Private and handoff p99, faulty | 55, 199 ms | 44, 183 ms | | | |

The highest rate within the limits in both runs is **350,000**, against a goal of 1,000,000. It has no margin: the faulty run at 300,000 missed by 5 ms. Every answer was checked, but only that run was read back from the ledgers. The limit is the leader of the largest company, which is also the first proposer. At 450,000 it was
84% busy as measured from outside, the next four leaders 72 to 77%, and its own process used only 1.6 of the 4 cores: the rest was the tunnel, carrying 87 MB/s. Followers used 0.7 cores. At these rates a shared entry took 41 bytes on disk, and a private one, compressed with S2, 101.
Its apply goroutine needs half a core at 650,000, so a real network would move the limit there at about twice that rate. That is an estimate. The next step on this network would be to let followers relay the log, since the leader sends every byte four times.

What was tried, in order:

| Change | Result |
|---|---|
| Compress log entries and write chain blocks off the apply goroutine | It was 85% busy at 400,000 a second, with private p99 at 900 ms. Afterwards p99 was 91 ms at that rate, and 600,000 were sustained. |
| Group a frame's container reads, and take them off the stream's receiver | A busy apply admits readers once for each log entry, and each read took the lock by itself. Receivers waited for it a third of the time, with writes behind them. In alternating 10 s phases at 500,000, the median second's private p99 went from 86 to 66 ms. |
| Reuse chain blocks' buffers | `a, s = s[i], slices.Delete(s, i, i+1)` read the element after it was zeroed. That was 30% of all allocated bytes. Its effect on latency was not measured alone. |
| Send a request again only if it seems lost | See below. |
| Entries of 256 KiB with up to 16 in flight, instead of 2 of 2 MiB | We expected store-and-forward delays to fall. Median p99 was 52 and 67 ms in two variants against 53, in alternating phases at 650,000. Dropped. |
| Zstandard instead of S2 in the log, to send fewer bytes | 69 against 66 ms at 500,000. Dropped. |
| `GOMAXPROCS=8` on 4 cores | 95 against 66 ms. Dropped. |
| `GOGC=400` | No gain that noise did not hide, and 1.6 GiB a node. Dropped. |
| Shorter entry and block intervals, at 80 ms round trips | Handoff p50 was 214 ms by default, 210 with half the intervals and 234 with a quarter: each message costs the tunnel CPU. Dropped. |

**Overload collapsed.** A node sent a request again after 2 s without seeing it in the log. Once the leader's queue was 2 s long, every
request in it was queued twice, and then more often. At 650,000 offered, the largest company fell from 1,600 answered requests a
second to about 200 and stayed there, while its leader sent 146 MB/s of copies. A request is now sent again only if a later one has
overtaken it, or if the log has shown none of its scope for 2 s. Afterwards, with two companies faulty, three generators committed 820,000 a second for 25 s with latencies of seconds. When a fourth raised the offer to 1,100,000 for about 10 s, the total stayed between about 800,000 and 1,000,000, and the SDK refused part of the excess. That was one short run.

## Again, after the second round of tuning

Commit cd33181 unless noted, which includes [apply cost](apply-cost.md), [precompressed blocks](precompressed-blocks.md) and the [handoff path](handoff-path.md).
45 machines of 4 cores, with round trips of 2 to 3 ms, and three generators of 8 cores, each with a third of the rate, keys and containers.
A pair is the private and the handoff p99 in ms of the worst generator, company and 10 s window. Every answer was checked, and none was wrong or missing.
Only the runs at 44,000 a second were read back from the ledgers, those of the catch-up and between sites excepted. Nothing alternated with the older code, so a comparison with the sections above also compares two sets of hosts.

### Capacity

Runs of 10 s did not find the limit, because their p99 hardly followed the rate. In the first series one generator lost 2 of its 8 cores to its host and started up to 9 s late, so its machine was replaced.
The second series kept the nodes' data on the root file system instead of a loop device. It was no better, so all later runs used the loop device.

| Writes a second, 10 s | 400,000 | 550,000 | 700,000 | 850,000 | 1,000,000 |
|---|---|---|---|---|---|
| First series, the two punctual generators | 74 / 193 | 61 / 159 | 64 / 182 | 76 / 274 | 259 / 481 |
| First series, the late generator | 179 / 279 | 169 / 244 | 172 / 236 | 149 / 283 | 185 / 336 |
| Second series | 86 / 207 | 90 / 213 | 160 / 309 | | |

The runs of 60 s follow in order, all on one consortium. *Steal* is the time, in cores, for which the machine of the worst company's leader waited for its host. *Busiest* is the five busiest machines as measured from outside; each was a leader,
and the median machine was at 25 to 31%. Leaders were moved off the machines with the most steal before runs 3, 4 and 7, so **the one run within the limits had leaders that were chosen for it.** In the faulty runs the first proposer, `carrier1`, equivocated, and `port3` was silent.

| Run | Writes a second | Faults | p99 | Worst company, and its rank by load | Steal | Largest company's private p99 | Busiest |
|---|---|---|---|---|---|---|---|
| 1 | 500,000 | | 101 / 243 | 7th; the 2nd had 100 ms | 1.42; 0.14 | 36 | 75 to 80% |
| 2 | 1,000,000 | | 766 / 983 | 2nd | 0.14 | 279 | 81 to 92% |
| 3 | 600,000 | | 111 / 261 | 3rd | 0.81 | 34 | 68 to 83% |
| 4 | 500,000 | | **42.5 / 143** | 1st | 0.10 | 42 | |
| 5 | 600,000 | | 140 / 223 | 2nd | 0.18 | 39 | |
| 6 | 500,000 | two | 235 / 426 | 4th | 1.20 | 65 | 58 to 78% |
| 7 | 400,000 | two | 84 / 256 | 1st and 2nd | 0.33, 0.62 | 83 | |

**A million writes a second were committed for the whole minute**, with no growing backlog, where the older code levelled off at about 820,000. The largest company's leader was then 92% busy from outside: 2.1 of its 4 cores in the node, a quarter of that
compression and a quarter apply, and the rest in the kernel and the tunnel, which carried 130 MB/s. It sends about 30% fewer bytes for each write than before. Followers used 0.4 to 0.9 cores.

The latency limit is set by the leaders' machines, and not by the company with the most load. The largest company stayed under 43 ms in all four healthy runs up to 600,000. A leader takes 0.7 to 0.9 cores at 44,000 a second and 0.9 to 1.6 at 500,000,
and with the tunnel the larger ones fill three quarters of their machines, so they have little to lose to a busy host. Steal explains runs 3 and 6 and half of run 1. It does not explain the second company in runs 1, 2 and 5, whose leader, on two different machines,
took nearly as much CPU as the first company's for less load. That was not profiled. A machine's steal as a follower did not predict its steal as a leader.

In the warmup of run 6, two honest proposers were replaced within half a second, for "persistently slow" and "inherited work timed out". With two companies faulty, every quorum needs all seven others, and so the leader that was losing 1.2 cores.

One more faulty run was made on new machines and a new consortium, at commit cc0bf25, with each company's first node leading. At 400,000 a second it gave **48 / 144**, with at most 0.27 cores of steal on an honest leader and one view change.
So capacity is **400,000 a second**, against a goal of 1,000,000, and only on quiet hosts: one of two faulty runs met the limits at that rate, and one of two healthy runs at 500,000.

### Restart, memory and stored bytes

At 700,000 writes a second, each of the 36 followers was killed once and restarted at once, one of each company at a time. The load saw 142 / 307, with a private p99 of at most 75 ms after the first window.

| From the new process's start until | Least | Median | Most | Over 5 s |
|---|---|---|---|---|
| `/healthz` answers | 0.4 s | 0.9 s | 2.0 s | 0 |
| `/readyz` says ready | 0.9 s | 3.4 s | 7.4 s | 9 of 36 |

Ready means that the node has replayed up to 2 million entries and caught up with the load that went on meanwhile. The three restarts over 7 s were on machines with 0.5 to 0.9 cores of steal; the slowest on a quiet one took 5.8 s. **At this load the goal of 5 s is missed a quarter of the time.**
The earlier 0.7 to 3.7 s were not measured at such a load. A shorter flush interval would shorten the replay, at the CPU cost that `apply-cost.md` records.

After 200 million writes, a minute at 44,000 a second gave 34 / 84, and the nodes held 458 to 780 MiB. The most at any time was 956 MiB, on a leader during that run's read-back. At 1,000,000 a second it was 851 MiB.

| Growth of one follower's segment files in each company | 44,000 a second | 500,000 to 1,000,000 |
|---|---|---|
| Bytes for each handoff, with blocks and certificates | 63 to 64 | 39 to 41 |
| Bytes for each private entry, with its value | 67 to 71 | 66 to 69 |

The sealed segments of the fast runs agree, at 38 to 41 and 66. The slow run was too short to fill one. The values alone, 198 bytes on average, compress to 50 in Zstandard blocks of 32 KiB, so an entry adds 16 to 21 bytes.

### A company that is behind

The method is as above, in one run. The company was 7.2 million entries behind, and caught up in 28 s from its election: **255,000 entries a second**, against a goal of 500,000. Its private p99 was 41 ms over that time and 47 in the worst window, and the others had 37 / 114.
It rejected both liars' first answers. Its leader used 1.3 cores and each follower 0.9. The same code reached 518,000 on one machine (`apply-cost.md`), so the likely limit is one weaving window of 8,192 entries in about 32 ms of commits and apply.
The leader served 2.4 s after the restart. The followers, which first replayed a million registrations, served after 6 to 10 s.

### Three sites

Commit cc0bf25, on those new machines, with 80 ms round trips between three sites of three companies. Each site's generator drove its own companies, at 44,000 a second in all. One run of 60 s for each engine; the proposer's site comes first.

| | Goal | Handoff p50 | Handoff p99 over the run | In the worst company and window | Private p99 over the run | In the worst company and window |
|---|---|---|---|---|---|---|
| `pbft` | 230 | 202, 241, 241 | 220, 264, 266 | 225, 293, 305 | 20, 22, 23 | 22, 32, 56 |
| `fastbft` | 190 | 156, 197, 202 | 175, 220, 254 | 181, 236, 293 | 19, 21, 50 | 22, 25, 86 |

The goal is met only in the proposer's site. The two worst private figures came from leaders with 0.59 and 0.54 cores of steal; elsewhere private latency was as with no delay.

The missing report of `handoff-path.md` did not recur in any run here. The script waited 2 s between one consortium's end and the next one's bootstrap, and did not use `--assume-new`. Its cause is still not proved.

### A leader that fails

Two runs of 24 s at 44,000 a second, both read back. The first failure of each hit the proposer's leader.

| | Its company's longest private pause | Longest handoff pause of the companies with no failure |
|---|---|---|
| Five leaders killed in turn | at most 130 ms | 130 ms |
| Three leaders cut off in turn, for 3 s | 0.80 to 0.92 s | 0.74 s |

In the first run, companies with no failure also paused for up to 101 ms, so those figures are upper bounds.

A node that has never led knows no other company's CA. It logs "peer certificate rejected" if another company dials it before its first agent has started. That happened 12 times, and is harmless since the caller dials again, but the warning misled. The [safety review](safety-review.md#review-before-the-release) fixed it.

## Projected to a year

| Each node of | The largest company | The smallest company |
|---|---|---|
| Private writes a second | 10,000 | 1,300 |
| Growth of the shared chain in a year | 10.2 TB | 10.2 TB |
| Growth of the private chain in a year | 21.6 TB | 2.8 TB |
| Growth of the state in a year, if half of the writes have new keys | 7.6 TB | 1 TB |
| Disk writes, including the log | 3.5 MB/s, or 110 TB a year | 2.7 MB/s, or 85 TB a year |
| Traffic that the leader sends | 13 MB/s while the company is the proposer | 5 MB/s |
| Traffic that a node receives | Up to 3.5 MB/s | Up to 2 MB/s |

A leader uses 0.7 to 0.9 of one core, and a follower 0.3. A handoff takes up to 81 bytes on disk and a private write about 68, including proofs and markers.
