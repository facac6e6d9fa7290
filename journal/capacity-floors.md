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

The longer intervals were fixed values, which would harm a light load. They save 1.4 to 2.5 cores, and are the next step. They should apply only above about 55% utilization and
1 MB/s of log. The proposer monitor's median limit of 50 ms must then allow for the block interval.

## Result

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

## Stages

These are from profiles of four companies under the aged mix, on a machine with more runnable threads than processors. The floors are estimates.

| Stage | Cost | Floor | Why |
|---|---|---|---|
| A put, on each of 5 nodes | 3.5 µs, and about 0.6 for its flush and index | 1.1 | Flat: decompression 0.6, execution 0.8, entry and hash 0.8, filters and row loads 0.5. A new key passes the filters twice |
| A handoff, on each of 45 nodes | 4.9 µs, from 5.7 with the rows of live reports | 0.8 | Rules 1.5, the search of logged reports 1.0, decoding and prefetch 0.65, row writes 0.4, entry and hash 0.45. Blocks of a few hundred start on cold caches |
| A handoff, on its sender's node | 45 µs, and up to 10 for growing goroutine stacks | 5 | Each request with a late report takes a read index, searches the outbox, and decompresses a chain block for each history entry. Sealing is 6 |
| Compressing a put, once | 2.5 µs | 0.9 | Probably the encoder's table has left the cache |
| Receiving a write, once | 5 µs | 1 | Small frames, and a transaction is parsed in several passes |
| Commits, messages and the scheduler | about a third of the nodes' time | | Wake-ups, whose number only the pacing changes |
| Disk | 2.3 kB for each aged write | 0.6 | A payload is in the log and in the chain of each node, and each sync adds 6 KiB of padding and parity |

Storing each payload once was not started: the chains would have to reference log segments, which are recycled, repaired and copied by other rules.

The aged handoffs have a p99 of nearly three times their median, and the standard ones 1.5 times. A tenth of the history searches follow a confirmation, which takes a second round and
delays later requests for the same containers. That is the suspect, and it was not isolated.

## Wrong guesses

- A cache of 384 MiB instead of 38 was expected to help the aged mix. It took 20.8 cores instead of 24.8 at 200,000 a second, but latency rose to seconds while merges fell behind. The disk was not sampled in that run.
- More threads were expected to help the node that receives the largest company's requests. They doubled the p99.

## Other changes

- A row that only queries read never entered the cache, so each custody read decoded a table block for its holder's name: 0.06 cores at 16,000 reads a second. The lane now caches such rows.
- A GOGC value above 100 is checked every 20 ms instead of every 2 s, because it multiplies any growth of the live heap. The peak memory was not measured again.
