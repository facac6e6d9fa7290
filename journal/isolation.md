# What still delayed private writes

[Two lanes](two-lanes.md) took execution off the path of a private write. The lanes still shared the company log, one lock, the disk
and the processors. Pairs are the private and the handoff p99 in ms. A *typical* figure is that of the median second.

## Blocks in the company log

The two hostile modes sent small transactions, so they measured processor time. We added `large-writes`, which sends requests of nearly
4 MiB. A company stores each block before it votes, and a private write waits for every byte before it in the log.

With two such companies at a quota of 100,000, **private writes of a third company failed**. Its leader counted as congested, leadership
moved twice, and two followers stopped serving. That company had five machines of four cores.

An agent record now enters the log in fragments, of which one is in flight. These are single runs of 20 s at a quota of 25,000, where the
typical private p99 without the hostile load was 25 to 28 ms.

| Fragment | Typical private p99 | Handoffs |
|---|---|---|
| None | 109 | About 300 ms |
| 128 KiB | 52 | The company fell behind, and its handoffs were refused |
| 64 KiB | 31 | It fell behind too, and three seconds had a private p99 of 553 to 1,146 |
| 24 KiB for each millisecond of a commit, with the changes below; six runs | 23 to 39 | 500 to 1,200 ms |

The first version thus made the handoffs of a slow company worse. The other three companies had one node each, and formed a quorum without it.
We found two likely causes by reading the code, and measured their fixes only together.

- **A company that was behind wrote each block twice.** The weaving limit held back the weave of a stored block until the engine's window had
  pruned it, and the weave then carried the block again. A stored block now has four times the limit. Fragments also grow with the backlog.
- **A flush copied every undecided block three times under the lanes' lock,** and wrote both chains' queues there. It now begins without I/O,
  and the metadata is encoded in the background.

A fixed size would starve a company whose commits take 25 ms, so the size follows the latency of the entries that no fragment delayed.
Following all entries would let the fragments enlarge themselves. A company without private writes does not fragment.

**The price is the handoffs' latency beside such requests.** The proposer and then the voters each take about 170 ms to store a full block, and
a handoff waits behind it. No size meets both limits: at 250 ms, the log would have to carry about 100 MB/s to each follower. The remedy is to
store a batch in the background when it arrives, and to acknowledge it only then. That changes the agent's protocol, and was not built.

## One batch that occupies the shared lane

Ten thousand proofs took 1.3 s, nearly all of it for signatures.

| Option | Why not, or why |
|---|---|
| A higher cost | It makes such a batch rarer, but no shorter. |
| Voters refuse a costly batch | A mistake would stop its origin's sequence for good, and a valid request of 10,000 corrections would not fit. |
| One verification for each certificate and slot, and a rate limit on new ones (chosen) | A request's proofs now share a certificate. A hostile batch gets 128 verifications, about 17 ms. |

Disk reads were the same fault. A contract declares keys from the payload alone, but custody's holds, offers and allowances depend on the row
and the sender, so a batch could cause 10,000 reads in series. After four reads, the lane now finds the rest of 128 transactions' rows by a dry
run. The window is short because 16 loaders take every processor.

## Processors

On separate machines, `fleet` and `costly-writes` move the private p99 by at most 15% ([both runs](../docs/performance.md#beside-two-hostile-companies)).
Earlier runs had spikes of about 120 ms, 2 to 3 s after each hostile generator *exited*. It shared a virtual machine with the honest generator, and the
spikes ended when it moved to another. At 130,000 writes a second in the two honest companies, the typical private p99 was 40 to 50 ms with or without
hostile load. That one run is all that we know about the capacity under attack on separate machines.

On one machine every node executes a batch at the same moment. These are runs of 20 s on 4 x 3 nodes and 8 cores at 11,000 writes a second,
with one hostile company. The p99 is that of the whole run, and was 12 to 14 / 31 to 42 without that company.

| Shared lane | `fleet`, quota 100,000 | `fleet`, quota 25,000 | `large-writes`, quota 25,000 |
|---|---|---|---|
| Unchanged | 39 / 151, 67 / 436 | 22 / 54, 18 / 44, 16 / 39 | 24 / 255 |
| On a thread with `SCHED_IDLE` | 34 / 440 | | |
| Sleeping 1 ms after each 0.25 ms | 23 / 260, at 60% of the hostile rate | | |
| Yielding each 0.1 ms (kept) | 32 / 198 | 17 / 70, 14 / 47 | 18 / 285 |

We expected the most of `SCHED_IDLE`. It gained little, and a starved thread would stop the garbage collector. Sleeping would slow every bulk load
on machines that have idle cores. Yielding costs nothing there. The kept version also limits the time that it gives away.

A registration takes about 7 µs with its flush, and costs 2.6 handoffs. Since [handoffs became cheaper](direct-handoffs.md), that is too low. We left the
formula alone: at the default quota, registrations take 3% of one core, and a fair price would make loading a fleet at least twice as slow.

The limit on one machine is that it pays 45 times. These are single runs of 20 s on 9 x 5 nodes at 44,000 writes a second. The host took 2 to 4 cores,
which doubles the healthy p99.

| Two companies | Quota | Worst window | Node cores |
|---|---|---|---|
| Idle, two runs | | 24 / 107, 26 / 119 | 15.4, 13.8 |
| `equivocate` and `flood` | | 23 / 105 | 14.5 |
| `fleet` and `costly-writes` | 10,000 | 28 / 122 | 16.3 |
| The same | 25,000 | 51 / 234 | 18.5 |
| The same | 100,000 | 67 / 746 | 24.4 |
| `large-writes` | 25,000 | 453 / 2,589, and some writes failed | 14.8 |

The last adds 7 MB/s to each node's log and chain, which is 630 MB/s on a disk that takes 580.

## The disk

The commit "Wait for writeback, so that a log sync queues behind little" kept at most 512 KiB of a chain or a flush queued at the disk. With 12 nodes
on one disk of 125 MiB/s and `large-writes`, it won six of seven pairs, with a median private p99 of 194 against 291 ms. With such a disk for each
node, two pairs showed no gain. We took it out again, because its cost to a state transfer is not measured.

## The slow seconds of an aged ledger on one machine

We sampled the whole machine, and compared each second's profile with its p99, on 4 x 3 nodes and 8 cores at 115,000 writes a second.

| Seconds | Private p99 | What rose |
|---|---|---|
| 5 to 12 after a start | 57 to 121 | Page faults of the growing heap, up to 14% of the machine |
| Several later ones | 60 to 112 | Flushes and merges of several nodes at once, up to 13%, with page cache allocations |
| The last 15 | 22 to 45 | |

About 12% of the machine was idle throughout, so a few percent decide. Hashing the container table added 4 s episodes every 10 s.
It now hashes 16 pages at once, in 1.35 µs each against 3.7 µs one by one, and takes 8 s. The hash of all shared state, every 16 million
entries, ran at full speed on all nodes together, and is now spread over about a minute. No run isolates that change. In three pairs on the 8 cores, the even
hashing lowered the later seconds' p99, but its first 8 s after a start were worse in two; that version also had unrelated changes.

**The aged capacity on one machine did not measurably rise.** On 9 x 5 nodes, 250,000 writes a second gave 96 / 193 while the host took 4 cores, and collapsed twice while
it took 11. At 300,000, two runs gave 170 / 389 and 348 / 1,045. At 200,000 with two hostile companies, the typical p99 was 80 ms, and some writes failed.
With a fifth of that data, 342f113 and afc6feb ran alternately at 300,000.

| | 342f113 | afc6feb |
|---|---|---|
| A busy host, two pairs | Failed writes in both | 270 / 713, 104 / 237 |
| A quiet host | 61 / 144 on 21.5 cores | 50 / 140 on 22.1 cores |

The limit is the processors. At 400,000, 14% of the machine was idle, and the profile was flat: the log lane took 16%, system calls 14%, the shared lane 9.5% and
the preparation of entries 5.5%. The target of 440,000 needs about a third less time for each write everywhere, which shared execution cannot supply.

## The full size

One company of five machines with 4 cores and 6 GiB held 50 million containers and 62 million records, the largest company's share of 250 million.
It took 10,000 private writes a second, and executed 4,000 handoffs with a second company of one node.

The worst window had 33 / 85, against 32 / 81 on a nearly empty ledger. The first second of the warmup, directly after the preload, had 614 ms.
Two killed nodes had peaked at 3.8 and 4.0 GiB, and were ready after 3.0 s, and after 3.4 s a second time. Each read 3 GB at up to 2 GB/s, so a slower
disk sets that time. The row files are now read eight at a time, and the index hashes each key once instead of once for each worker.
