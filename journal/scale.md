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
