# Capacity under rule version 4, and each stage's floor

## Problem

The targets are 600,000 standard and 500,000 aged writes a second on one 32-core machine. `bc76be35` missed its limits at 300,000 and 150,000 under rule version 4.

Unless stated, each figure is one run of 8 to 10 s on 9 x 5 nodes without a read-back. A pair is the private and the handoff p99 of the worst company in ms.
Two runs of one aged variant gave 253 / 1,393 and 103 / 573, so only the cores and the bytes compare well.

## Live reports

The first draft of rule version 4 wrote a state row for each dated transfer. At 300,000 standard writes a second, version 3 took 20.4 cores with 59 / 215, and that draft took 25.6
and refused writes. The draft's run was the first on a new virtual machine, and first runs were the worst, so this overstates the difference. `5d3e9123` replaced the rows.

## Bytes

Eight nodes in four companies took 82,000 aged puts and 18,000 handoffs a second, with a million containers, on `bc76be35`. Each write call was attributed to its caller.

| File | MB/s | Change |
|---|---|---|
| Log frames | 46 | |
| Chains | 33 | |
| Container table | 24 | A flush swept two rows for each changed one. It now sweeps the table once for each 512 MiB of changes: a quarter of a row up to 128 MiB, and two from 1 GiB on |
| Zeros ahead of the log | 16 | They stop at a mean frame of 20 KiB instead of 28 |
| State flushes and merges | 12 | |
| End markers, history index | 5 | |

By arithmetic, a change now writes 1.25 rows instead of 3 with a million containers, and 1.5 with five million. In return a restart or a copy reads up to 512 MiB of obsolete rows.
Neither change was timed alone.

## Variants

All have the slower sweep. The aged mix ran at 280,000 writes a second with 300,000 containers and 1.5 million records, and the standard mix at 400,000 with 200,000 containers.
Each row adds to the one above, except the last, which has the zeros.

| Variant | Aged | Cores | MB/s | Standard | Cores | MB/s | Kept |
|---|---|---|---|---|---|---|---|
| The base | 253 / 1,393; 103 / 573 | 24.6; 24.7 | 650 | refusals; 113 / 254 | 26.0; 25.0 | 720 | |
| Blocks every 60 ms instead of 25, and half as many paced batches | 97 / 553 | 23.7 | 630 | | | | no |
| Bundles every 25 ms, and SDK frames every 4 ms | 175 / 1,024, with 2.2 cores stolen | 22.8 | 610 | | | | no |
| Flushes and merges take a quarter of a core | 129 / 586 | 23.2 | 650 | 77 / 218 | 23.9 | 700 | yes |
| Entries 5 ms further apart | 75 / 395 | 22.2 | 560 | 72 / 227 | 23.6 | 600 | no |
| No zeros ahead of the log | 51 / 330 | 21.8 | 510 | | | | from 20 KiB on |
| Six threads instead of three | 152 / 938 | 22.7 | 570 | | | | no |

The pauses of flushes and merges have no gain that these runs can show. They are kept for the traces in [tail-latency.md](tail-latency.md).

The longer intervals were fixed values, which would harm a light load. They save 1.4 to 2.5 cores, and now [follow the saturation](utilization-pacing.md#saturated-processors).

## The first result

**No run of the kept code met the limits.** These are from shortly after `efbe6c7a`, in the order of the runs. Unlike the variants, they also flush after 1 s of work instead of 3 s, whose cost was not isolated.

| Run | p99 | Cores | Stolen cores |
|---|---|---|---|
| Standard, 300,000 | 578 / 741 | 24.0 | 1.3 |
| Aged, 150,000 | 106 / 606 | 22.1 | 1.3 |
| Aged, 200,000, of which 182,000 committed | 1,024 / 1,589 | 20.9 | 2.1 |
| Standard, 300,000 | 109 / 293 | 21.9 | 2.9 |
| The same with an equivocating proposer and a slow company | 75 / 188 | 22.3 | 0.1 |
| etcd and SmartBFT, standard, 150,000 | 34 / 113 | 13.7 | 0.1 |
| Aged, 200,000 | 83 / 270 | 23.1 | 0.1 |
| Standard, 350,000 | 72 / 198 | 23.4 | 0.0 |

## The regression

Alternating runs of 10 s at 300,000 standard writes a second. These pairs are the p99 of all companies.

| Commit | p99 | Cores |
|---|---|---|
| `ccb60d1` | 95 / 285, 63 / 258, 43 / 161 | 21.6, 20.6, 20.7 |
| `e0a8ef4b` | 83 / 279, 64 / 166, 48 / 134 | 22.5, 22.5, 22.4 |

The latencies follow the stolen time, and the cores do not. We had suspected the shorter flush interval and the pauses of merges. The profile showed the report log instead.

## Each change alone

| Change | Gain |
|---|---|
| [Filters of a second's reports](report-log.md#popular-containers) | The repetition check fell from 6.4 to 1.2% of a company's processor time |
| [The SDK keeps the order of shared calls](one-round-handoffs.md#a-rival-that-overtook-its-batch) | The aged handoff p99 fell from 2.5 times its median to 1.8 |
| [Pacing by saturation](utilization-pacing.md#saturated-processors) | As fixed intervals at 400,000 a second: blocks 0.4 cores, entries 1.3 and SDK frames 0.6, and together half of the private p99 |
| One growth of a new goroutine's stack, in `timing.GrowStack` | Stack growth fell from 2.5 to 1.4% in the aged mix |
| [Reads ask only the eager followers](quorum-replication.md#reads) | 1 to 4% of a company's processor time in the aged mix, and 12% of its private median |

## The present result

**The targets are missed.** The standard mix held at 350,000 writes a second, and at 400,000 on a quiet host. A small aged mix, with 300,000 containers, a million records and caches of 38 MiB, held at 250,000.
The runs on `d5dbad3a` had fixed intervals and 1 s windows. Those on `367f5d06` had 2 s windows, for 12 s. Both are stricter than the 10 s of the target.

| Commit | Run | p99 | Cores | MB/s |
|---|---|---|---|---|
| `367f5d06` | Standard, 350,000 | 38 / 147 | 21.0 | 550 |
| `d5dbad3a` | Standard, 400,000, early and late on one machine | 63 / 198; 38 / 140 | 20.6; 20.2 | 560 |
| `367f5d06` | The same, as a machine's first run, with 1.5 cores stolen | 180 / 403 | 23.0 | 620 |
| `367f5d06` | Standard, 470,000, with 0.7 cores stolen | 299 / 557 | 24.4 | 730 |
| `d5dbad3a` | Standard, 500,000; with `--prefer-leader` | 98 / 247; 73 / 237 | 23.5; 22.6 | 700 |
| `d5dbad3a` | Aged, 250,000, without and with the longer intervals | 44 / 159; 40 / 139 | 23.1; 20.5 | 570; 510 |
| `367f5d06` | Aged, 330,000 | 116 / 457 | 24.2 | 710 |

The first runs on each new machine were 2 to 4 times worse, and touching 36 GB of memory beforehand did not change that. That drift exceeds the effect of each variant below.
They ran at 470,000 a second, in this order. None met the limits, and none was kept.

| Variant | p99; with profile-guided optimization | Cores |
|---|---|---|
| One scheduler group for all nodes | refusals; 96 / 206 | 24.5; 23.3 |
| 30 processors for each node instead of 6 | 110 / 243; 76 / 197 | 23.4; 22.7 |
| A flush after 4 s of work instead of 1 s, which writes 5% less | 79 / 196; 79 / 167 | 23.2; 23.0 |
| Four threads on 12 processors | not run; 72 / 199 | 23.5 |

So a profile saves 1 to 3%, and the program would share no compiled package with the tests, which adds a minute to CI.

The last two runs had that optimization too, and both stalled. With an equivocating proposer and a slow company, the p99 was 47 / 159 for 6 s, and then writes failed in four companies while a quarter of the
processors idled. The healthy run after it had 332 / 934 in one window, and over 270 ms in every company. The machine had written about 200 GB by then, so its disk is the suspect. It was not sampled.
Nine one-node companies with the same faults took 200,000 writes a second for 20 s within 27 / 120, and the read-back found no violation.

## The release

The [manual](../docs/performance.md#one-machine) has the runs of `6517eb56`. Healthy, 350,000 a second held in seven runs of seven, which is 2.1 times the peers' 170,000. With two faulty companies it held in
four of seven, short of the five in six that make a capacity. The three others committed 337,000 to 345,000 on 1.5 cores fewer, two of them with no stolen time, so something stalls and leaves processors idle.
We did not find it. Every quorum then needs all seven honest companies, and the largest takes more of the load, so a stall of its disk is the first suspect.
Six runs at 300,000 then met a host that stole 1.5 to 4.8 cores, and all missed. Of six more, two missed with 3 to 5 stolen cores, three held, and one stalled on a quiet host.

## The stall is the disk

The stall looked like an effect of the faulty companies, but their runs warm up for 10 s instead of 3, and so take 20 s instead of 13. We repeated them with
`2a8f6f13` on a 32-core virtual machine, at 350,000 a second, and sampled the processors and the disk ten times a second. Its host stole 0.1 to 11 cores, so no run met the limits.

| Runs of 20 s | Result |
|---|---|
| Two faulty companies, five runs | Three stalled, from the 12th, 15th and 15th second on. The mean disk write went from about 1 ms to between 7 and 18, and the disk's throughput from about 600 MB/s to about 430. Its queue held about 100 requests, and 8 to 19 cores waited for I/O. |
| No faulty company, four runs | One had the same jump in its last second. Another collapsed while the host stole 9 to 14 cores. |
| Two faulty companies with the data in `tmpfs`, six runs | All committed 349,000 or more, without a refusal. One had 762 / 1,188 when the host stole 11 cores. |
| No Nerova: 32 threads write and sync 128 KiB blocks at 642 MB/s | A write took 1.2 ms for 14 s. From the 16th second it took 11 to 13 ms, and the disk gave 320 to 360 MB/s for 12 s. |
| Two faulty companies with [a machine for each node](time-breakdown.md#more-load), four runs | All committed 350,000, without a refusal. |

The virtual disk thus absorbs about 9 GB at this rate, and then gives about half of it. Waiting for I/O counts as idle time, which is why the processors seemed idle.
In the stalled runs, the logs had no view change beyond the one that replaces the equivocator, and all 45 nodes named the same proposer. The goroutine dumps
were taken at the first slow second, which in two runs preceded the jump; 32 to 45 of the nodes were in a write or a sync.

This is no bug, but the healthy capacity of 350,000 is a burst as well. The earlier stalls were not sampled, so that they had this cause is an inference.

## Stages

These are from `c4a92c80`, for a company of five beside three of one, between seconds 10 and 20 of a run. It took 33,400 standard puts and executed 30,000 handoffs a second, or 24,500 and 22,000 aged ones.
The floors are estimates.

| Stage | Standard, aged | Floor | Why |
|---|---|---|---|
| A put, on each of 5 nodes | 2.2, 3.0 µs | 1.1 | Flat: decompression, execution and hashing take about a quarter each. A new key passes the filters twice |
| A handoff, on each of 45 nodes | 2.4, 2.7 µs | 0.8 | Flat: rules 1.1, decoding and prefetch 0.4, row writes 0.3, entry and hash 0.25. Each block starts on cold caches |
| Flushes, merges, indexes and chain files, for each entry on each node | 0.5, 0.8 µs | 0.3 | Rows are sorted and written after each second of work |
| A handoff, on its sender's node | 7.5, 38 µs | 5 | Sealing allocates in `hmac.New`. A late report takes a read index, searches the outbox, and decompresses a chain block for each history entry |
| Compressing a put, once | 3.0, 3.3 µs | 0.9 | Probably the encoder's table has left the cache |
| Receiving and answering a write, once | 3.4, 4.9 µs | 1 | A transaction is parsed in several passes |
| A custody read, once | 5, 11 µs | 2 | Each builds a query source. The aged figure includes the reads of records |
| Syncs, messages, the agent and the scheduler | 33, 35% of the nodes' time | | Wake-ups, whose number only the pacing changes |
| Disk | 1.5, 2.1 kB for each write | 0.6 | A payload is in the log and in the chain of each node, and each sync adds padding and parity |

From 400,000 to 500,000 standard writes a second, each cost 30 µs. The p99 misses from about 22 node cores on, when threads wait for a processor, so 600,000 would need 4 to 5 cores less.
No stage has a single cost of that size. Three of each five nodes could receive finished files instead of executing, which we estimate would save 6 cores there, but needs new rules for failover and divergence.
The disk would then be the limit, at about 850 MB/s. Storing each payload once was not started: the chains would have to reference log segments, which are recycled, repaired and copied by other rules.

## Wrong guesses

- A cache of 384 MiB instead of 38 was expected to help the aged mix. It took 20.8 cores instead of 24.8 at 200,000 a second, but latency rose to seconds while merges fell behind. The disk was not sampled in that run.
- More threads were expected to help the node that receives the largest company's requests. They doubled the p99.

## Other changes

- A row that only queries read never entered the cache, so each custody read decoded a table block for its holder's name: 0.06 cores at 16,000 reads a second. The lane now caches such rows.
- A GOGC value above 100 is checked every 20 ms instead of every 2 s, because it multiplies any growth of the live heap. The peak memory was not measured again.
