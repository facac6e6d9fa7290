# One sync for each commit, with a stamped copy

## Problem

Release 0.5.0 synced a frame and then the end marker, so that [a damaged last write could not pass as torn](bugs/bug-damaged-last-write-discarded.md).
With the queue behind the one marker in flight, a commit took 2.6 syncs, and a handoff 17.

## Options

| Option | Verdict |
|---|---|
| The frame alone, and the marker within 100 ms (`storage.single_sync`) | Deleted. It loses a damaged write silently. |
| A plain second copy, written concurrently | Rejected. A power loss can tear both writes, so two invalid copies must pass as torn. |
| A copy in a ring whose sectors all carry a stamp | Chosen. A sector is current, outdated or invalid, and only an outdated one proves that no reply left. |
| The frame and then the marker | Kept as `storage.two_syncs`, and for one or two voters. |

`wal.TestFaultsOfAFrameAndOfItsSecondWrite` asserts the first rows for the last acknowledged write on one node. "Detected" means that the node
copies the write from a peer, or waits.

| Frame | Second write | Stamped copy | Two syncs |
|---|---|---|---|
| Flipped bytes or zeros | Intact | Repaired | Detected |
| Flipped bytes | Flipped bytes or zeros | Detected | Detected |
| Zeros | Flipped bytes or zeros in both blocks | Detected | **Lost** |
| Flipped bytes or zeros | Back at its previous contents | **Lost** | **Lost** |
| A power loss leaves sectors old or new | The same | Starts | Starts |
| A power loss leaves random blocks | The same | **May wait** | Starts |

The last row is the price. If a block in flight can become any bytes, a tear and later damage look alike, and no scheme with one sync can tell them apart.

## Hard cases

The first two are faults of the prototype that its fault table did not show, because that had only four frames and one process.

| Case | Without the remedy | Remedy |
|---|---|---|
| The marker lags by 100 ms, which is more frames than the ring has slots | The slot of the first lost frame held a later one, and the search took that for "never copied". All later frames were lost silently | The search starts eight frames before the highest stamp |
| A frame and its copy are both zeroed | `Open` failed, the log was retired, and no vouch could open it again | The lost tail has an unknown end. The node votes once a leader or an operator has verified it |
| A power loss while the ring is formatted | Invalid sectors looked like a lost write | The ring counts only while the marker says so, and the first such marker follows the format |
| A company shrinks to two voters | Its old ring could still make it wait | The same flag in the marker |
| A torn frame's number is used again, and the old copy of its successor is complete | That copy was written over the log | The format erases it, and a copy must continue the checksum of its predecessor |
| `Open` wrote all copies to the segments before it had checked the log | A log that it then refused was changed | A copy stands in for its frame during the scan, and is written with the other repairs |
| A stamp had no digest | A read replica's intact entries could not be verified | The stamp has the log's end as the marker does |
| The copy of a small frame had one block | One bad block erased all its stamps | A copy has at least two blocks, as the marker has |
| A seal has no copy, because it starts a segment | The search for lost frames would end there | The next frame waits for the marker |

The frames keep version 3. The marker gains four bytes, so no migration is needed.

The copy is a `Write` of its own, and not a goroutine inside the frame's. The log thus still starts no goroutine, and the seeded tests reorder and tear the two writes independently.

## Gain

`nerova bench --containers 100000 --warmup 4s --duration 8s --verify=false` on 9 x 5 nodes and one machine of 32 cores, four times with and without `storage.two_syncs` in turn.
The host stole under 1.6 cores. A pair is the private and the handoff figure in ms, and the p99 is that of the worst company.

| Case | | Two syncs | Stamped copy |
|---|---|---|---|
| 44,000/s, 2 ms syncs, 20 ms round trips | Median | 17-20 / 152-165 | **11-14 / 115-131** |
| | p99 | 33-53 / 194-338 | 48-78 / 238-301 |
| | Node cores | 13.0-15.3 | 15.5-15.8 |
| 44,000/s, the machine's disk | Median | 8.2-10.8 / 50-67 | 7.8-9.1 / 48-54 |
| | p99 | 17-27 / 81-133 | 16-35 / 72-137 |
| | Node cores | 14.0-14.9 | 14.5-15.0 |
| 300,000/s, raised limits | Median | 17-24 / 98-122 | 15-22 / 95-116 |
| | p99 | 34-88 / 137-324 | 33-52 / 135-185 |
| | Node cores | 19.6-20.7 | 19.7-20.2 |

The cloud case gains 7 and 40 ms at the median. Its private p99 was higher in three of four pairs; these short runs include the preallocation after the loading of the
containers. A fast disk gains nothing, and pays about half a core and a tenth more bytes. An earlier series had up to 16 cores stolen, and its latencies only followed that number.

A commit has two disk operations in both modes, but one marker can cover several frames. With a sync of 1 ms and a queue of 3,000 operations a second in front of each node's disk,
three nodes at 5,000 writes a second committed an entry in 2.5 to 2.6 ms, against 2.7 to 2.9 with two syncs. At 600 operations both took about 4 ms. Those were two runs each on four busy cores.

## The second writer's wake-up

The copy at first started 0.35 ms after it was due, on average. The frame's goroutine woke the copy's and then blocked in its write, and the Go scheduler
sleeps for a timer slack before it takes such a goroutine from a running thread. A sandbox has a slack of 1 ms.

| Variant, on three nodes with 2 ms syncs | Mean time of a sync beyond one disk write, in two runs |
|---|---|
| The frame's writer wakes the copy's | 0.46, 0.36 ms |
| **Both are woken by the step that makes the frame due** | 0.26, 0.25 ms |
| The frame's writer yields first | 0.30, 0.29 ms |
| It hands off its processor with the runtime's `entersyscallblock` | 0.25, 0.30 ms |

In a profile of 4 x 3 nodes at 4,000 writes a second, the writes of the log took 19% of the nodes' processor time, and 16% was in the kernel.
[Asynchronous I/O did not lower that](write-ahead-log.md#asynchronous-io-did-not-pay), so only fewer commits can.

## The tail on one shared disk

With the round's other changes, at 44,000 writes a second on the machine's own disk, the worst company's p99 is higher than that of 0.5.0 in seven of eight alternating pairs.
Five pairs of 20 s had 30-39 / 141-163 ms against 17-27 / 85-131, with equal medians; [the manual](../docs/performance.md#one-machine) lists every run.

The excess lies mostly in a run's first ten seconds, where a second's handoff p99 is often 100 to 170 instead of 70 to 100. The later seconds are about equal, or lower.
A disk write's p99 was 11 to 14 ms. Our first guess was the copy, since a commit now waits for the slower of two writes. By itself it does not show that excess:

| Four alternating runs of 20 s, on another machine | Medians | The worst company's p99 |
|---|---|---|
| `504f274d`, with two syncs | 8-9 / 48-56 | 17 / 87, 20 / 100, 21 / 96, 22 / 104 |
| `9ec3025e`, with the copy | 7-8 / 44-49 | 14 / 70, 20 / 98, 22 / 109, 29 / 127 |

So the cause is a later commit, or the difference between the machines' disks. A bisection over `9ec3025e`, `d2ceb5a2`, `4e5ce9d6` and `0137c1e2` gave nothing, because its host stole up to 20 cores.
In three of its 16 runs, each with about 20 stolen cores and at different commits, the p99 was the generator's timeout of 60 s. We did not examine those. [The pacing](queueing-pacing.md#the-tail-on-one-fast-disk) has since removed this tail.

## Checks

- 1,500 further seeds of `TestRandomFaults` on each engine lost nothing. With sectors old or new, no run needed an operator. With random blocks, 5 of 1,000 did, all among three voters.
- Three real nodes on a FUSE file system that tears and reorders unsynced sectors had 20 power losses under load. They kept all 6,793 acknowledged writes, and needed no operator.
- Nodes of 0.5.0 that were killed under load came back whole, with and without `storage.single_sync` and their sync counters.

## Which frames get a copy

At 300,000 writes a second, a run wrote 6.0 to 6.6 GB with two syncs, 7.9 to 8.1 GB with copies up to 256 KiB, and 6.5 to 6.9 GB with copies up to 64 KiB.
The larger limit thus adds a quarter to the load of a disk that 45 nodes share. But a block of 31 voters can exceed 64 KiB at a modest rate, and would then cost two syncs.

A limit that follows the sync time was rejected: a saturated fast disk has slow syncs, and would get more bytes. The limit is instead 256 KiB while the
frames average at most 32 KiB, and otherwise 64 KiB.

## A bug that it exposed

The new writes shifted the simulator's random numbers, and a participant then missed the only honest relay for a minute. Only the last relay of a retransmission was penalized after
a timeout, so another one stayed preferred, and each rotation began at it again. All of them are penalized now.
