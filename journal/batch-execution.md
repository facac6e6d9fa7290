# Executing a block at a time

## Problem

Every node executes every handoff. That took 3.2 µs against a floor of 0.8, and twice as long if the event time had milliseconds.
A payload was parsed three times. Each transfer looked up an absent allowance row, without a prefetch. A live report's row was read
twice, and from the disk one at a time.

## Handoffs

| Option | Result |
|---|---|
| A second path that edits the row of a common handoff | A prototype took 40% of the time, but covered neither live reports nor other operations. Each rule would exist twice, and a difference forks the ledger |
| **One path, decoded ahead** | Chosen. It takes 60 to 70% of the time |
| Skip the live reports of a container that has been idle for 30 minutes | Not built. An accepted offer of rule version 1 can store any future time, so nodes that have run for different times could disagree. At high rates no container is that idle |
| Live reports in a resident table | Not built. It changes the snapshot, and 16 reports of 50 million containers do not fit |

The lane decodes 128 operations across the batches of a block. It prefetches their table rows and live reports, and reads the uncached ones in
parallel. A filter of 2 MB answers the reads of absent allowances. Agreements and prefix owners are cached. An audit uses none of this but the filter, and a test compares
both ways on the fixtures and on random and corrupted payloads. The previous executable audited 1.2 million transactions that the new one had written.

Our first cache of agreements took a pair as soon as its row was found. With agreements for groups, a rejected handoff could then have kept the next one from
writing a row, on some nodes only. It now takes a pair only after a commit.

All figures are from one machine with more runnable threads than processors, which varied them by up to 1.5 times. They are CPU nanoseconds for each
transaction on the lanes, from alternating runs. `BenchmarkHandoff` evicts the processor's caches before each log entry.

| Rule version 3 | Before | After |
|---|---|---|
| A whole second, which stores no live report | 2,575, 2,851, 2,196 | 1,837, 1,719, 1,490 |
| Milliseconds | 4,175, 5,406, 4,131 | 3,389, 2,757, 3,183 |
| The same, on other threads | 1,360, 1,412, 1,144 | 2,024, 1,591, 1,957 |

So the parallel reads shorten the lane, but much of that time only moves. A report from an hour ago cost about as much as the first row, and under rule version 4 every recent
one cost about as much as the second. In single runs, decoding ahead and the filter took 3,214 to 2,192. Cached agreements, a lookup without the table's lock and deferred
write tracking took it to 1,906: a locked instruction had waited for the tracker's store miss. More hash bits in the table's slots gave the rest.

| Stage, at 1,906 | ns | Floor | Why |
|---|---|---|---|
| Decode, validate, declare keys | 290 | 60 | One struct and one validator serve 19 kinds |
| Find and store the row | 430 | 100 | Two dependent misses, two more for the page's state, and a second lookup for the write |
| Rules, output, write buffer | 680 | 340 | The profile is flat. This is the cost of one path |
| Encode and hash | 260 | 120 | |
| A live report's row, in addition | 1,500, and 1,100 on other threads | 300 | The rules rewrite up to 16 reports, in rows that outgrow the cache |

The floors are estimates.

## Puts

`BenchmarkPut` took 1,080 ns before any change, of which 210 decompress and 290 salt and hash. `BenchmarkCreate` writes new keys with a condition.

| Change | Before | After |
|---|---|---|
| Check the filters of a log entry's keys together | 1,767, 1,485, 1,589 | 1,667, 1,397, 1,490 |
| Index the keys in the write buffer, instead of parsing again | 2,222, 2,237, 2,237 | 2,149, 2,096, 2,108 |

Loading a prepared entry into the applying core's cache in one pass gained nothing measurable in a cluster, and was dropped. An absent key still passes the filters
a second time when its transaction runs.

## The history index

The index read the chain back, at no more than 16,000 entries a second. The private lane now passes it the hashes of the written keys, and a radix sort orders them after
the flush. A gap, as after a restart, is read from the chain at the write rate plus 16,000 entries a second. On a file system in memory, an entry took
737, 812 and 767 ns before, 617, 593 and 657 with the radix sort, and 396, 406 and 484 without the read. Writing the table is half of the rest.

## Sealing

Reused buffers and digests halve the 32 allocations, and take the medians of three runs from 5.1, 6.1 and 3.8 µs to 4.1, 3.9 and 3.4. Most of the rest belong to `crypto/hmac`,
`crypto/aes` and `cipher.NewCTR`, which cannot take a new key. Removing them would mean writing those by hand.

## In a cluster

Four companies of one node ran a small aged mix at 110,000 writes a second, with 400,000 containers, 1.5 million records and caches of 48 MiB. The table has
the CPU milliseconds of the largest one in 10 s, for about 100,000 handoffs and 530,000 puts. The later executable also has other changes, such as a new pacing.

| Stage | Before | After | For each, µs | Floor |
|---|---|---|---|---|
| Shared lane | 940, 760, 1,040 | 430, 720, 580 | 5.8 | 0.6 |
| Prepare and apply the log | 1,770, 1,680, 2,150 | 1,720, 2,170, 1,760 | 3.3 | 0.8 |
| History index | 140, 170, 150, for 30% of the puts | 140, 170, 240 | 0.3 | 0.3 |
| Compress the log entries | 1,760, 1,530, 1,640 | 1,390, 1,930, 1,470 | 2.8 | 0.9 |
| [Search histories](one-round-handoffs.md#the-cost-of-the-search) | 2,580, 2,480, 2,010 | 400, 530, 600 | | |
| The whole node | 16,750, 16,940, 17,980 | 11,720, 15,070, 13,200 | | |

In the standard mix at 220,000 writes a second, a handoff took 2.2 to 2.7 µs and a put 2.0 to 2.6. So a put's gains have only paid for its indexing. Both
cost more than in the benchmarks, because blocks are smaller and other processes evict the caches. The next bottlenecks are Zstandard on the node that
receives the puts, and the rows of live reports.

## The whole consortium

9 x 5 nodes ran for 8 s on 32 otherwise idle cores, alternately. The standard mix had 200,000 containers. The aged one had 500,000, with 2.5 million records
and caches of 38 MiB. The commits differ in many other changes too.

| Run | Commit | Committed, thousand a second | Private p50 / p99, ms | Handoff p50 / p99, ms | Node cores | Stolen cores |
|---|---|---|---|---|---|---|
| Standard, 400,000 | `b501f7bb` | 364, 400, 401 | 252 / 2,212; 45 / 132; 59 / 283 | 541 / 2,523; 183 / 410; 220 / 631 | 24.5, 23.2, 24.0 | 2.3, 1.8, 1.4 |
| | `306d3849` | 401, 400, 388 | 42 / 108; 40 / 108; 107 / 1,081 | 173 / 367; 159 / 404; 404 / 1,532 | 22.6, 22.6, 23.2 | 1.7, 1.5, 3.2 |
| Aged, 250,000 | `b501f7bb` | 235, 248, 244 | 142 / 1,450; 82 / 303; 85 / 354 | 1,475 / 6,390; 1,221 / 5,440; 1,262 / 7,471 | 26.5, 26.8, 26.9 | 0.7, 0.5, 0.8 |
| | `306d3849` | 225, 236, 238 | 189 / 733; 160 / 449; 139 / 473 | 4,260 / 9,175; 3,211 / 7,111; 2,163 / 5,112 | 21.0, 20.8, 23.3 | 4.7, 3.2, 1.1 |

No run met the limits. The index's backlog ended at 7,000 to 32,000 entries instead of 660,000 to 870,000, on fewer cores. But the overloaded aged mix committed
less, with higher medians. More time was stolen in those runs, and we did not find the cause. One suspect is the read index for which a past handoff now waits before
it can fall back to a confirmation; another is the parallel loading of rows, whose goroutines need processors.
