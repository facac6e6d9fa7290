# Stalls during merges

## Problem

Execution traces on 45 machines (this file in commit `27ec434`) attributed the seconds with the highest latency to several causes. Most of its fixes were
measured only together. Each one here was ported alone, with a benchmark in `internal/storage/lsm/stall_benchmark_test.go` that merges four runs of a million rows.
The machine had twice as many runnable threads as processors, so a stall is measured in the CPU time that the process consumes meanwhile.

## The table writer's hashes

The writer appended each key's hash to one slice of up to 32 MB. Go copies a growing slice without preemption, into pages that fault, and a collection
that starts meanwhile stops every other goroutine until the copy ends. The hashes are now in pooled chunks of 32 KiB.

`BenchmarkStopTheWorldDuringMerge`, in alternating runs:

| Hashes | Longest stop, ms | CPU ns for each row | Bytes allocated for each row |
|---|---|---|---|
| One slice | 304, 41, 150, 326, 285 | 370, 370, 411, 511, 498 | 44.7 |
| **Chunks** | 11, 13, 10, 11, 9 | 365, 320, 374, 328, 382 | 10.5 |

The benchmark's peak resident memory fell from 120, 143 and 127 MiB to 74, 73 and 73.

## Not ported

- Flushes and merges that sleep to take a quarter of a core.
- The ballast of 2 GiB that makes the runtime keep 200 MB of free memory, which a participant's 150 MiB cannot afford, and huge pages under 2 GiB of the heap.
- Prefetching while a filter is built.

The batched filter checks of new keys are in `table/filter_batch.go`. This work did not examine the causes outside the storage: the leader's network, the lane's
prefetch, client placement, stolen time in the choice of nodes, the floor of an origin's open weight, and the caching of rows that only queries read.

## Memory and descriptors over time

A one-node company took 70% of 8,000 writes a second for 25 minutes, with a cache and an index of 16 MiB each, segments of 4 MiB and a request id window of 60 s.
Its resident size was 223 to 241 MiB in minutes 2 to 9, and 239 to 274 in the last eight, so a slow growth is not excluded. Its descriptors rose from 59 to 135, and had not
levelled off. Most were chain segments, of which a chain keeps at most 256 open. The run did not reach that limit.

A second run, on `dc184769`, took 5,000 writes a second for 70 minutes with segments of 1 MiB. Its descriptors rose from 120 to 349 by minute 48, and then stayed between 346 and 374.
Its anonymous memory rose from 192 to about 225 MiB, so a slow growth is still not excluded.

A third run, on `1e6ca6ff`, had segments of the default size, and took 70% of 2,500 writes a second among four companies for 105 minutes, to 10.8 million private entries. From minute 30 on, its anonymous
memory stayed between 177 and 190 MiB, and its heap after a forced collection between 105 and 112 MiB, without a trend.

A fourth run, on `33d4b365`, repeated the second one for 105 minutes: 70% of 5,000 writes a second, segments of 1 MiB, a cache and an index of 16 MiB each, and a window of 60 s. We took a heap profile every five minutes.
From minute 15 on, the anonymous memory moved between 163 and 226 MiB without a trend. The mean heap rose from 113 MiB in minutes 15 to 30 to 130 in the last four samples. The largest growth
was that of the tables' filters, from 3.9 MiB in minute 20 to 13.8, which `storage.index_memory` limits. After a restart with a limit of 4 MiB and 90 s of that load, the sampled profile had 4.9 MiB of them.
The next largest part, 3 MiB, was log entries before their trim. The growth is thus a cache that fills, and we removed the known issue. The run ended before the filters had reached 16 MiB.
