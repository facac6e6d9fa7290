# A thousand watches

## Problem

Watches at one cursor already shared the reading and the encoding of a page. But each log entry woke all of them, and each sent up to 200 pages a
second. With 1,000 watches on a leader, the next write waited behind 2,000 runnable goroutines and 1,000 system calls.

## Options

These are single runs of `BenchmarkWatches` on 4 x 3 nodes of a busy machine, at 1,100 writes a second. Without watches, the median private write took 2.4 to 3.9 ms.
*Delivery* is the time until the last watch has a write.

| Version | Median write | Pages of one watch | Delivery |
|---|---|---|---|
| Before | 14.9 ms | 771 | |
| One node-wide pace for pages; one idle watch at a time follows the progress | 3.4 ms | 53 | Only a third of the bytes arrived |
| The same, and cached short pages are sent as one | 6.1 ms | 48 | 4.7 s |
| **The same, and an idle watch leaves its queue before it waits for the pace** | 3.7 ms | 33 | 0.42 s |

The first version looked finished by its latency, and only a count of the bytes showed that the watches fell behind. The first guess, short pages in the cache, was
real but not the cause: each idle watch blocked the next for a whole round of the others.

A limit on concurrent sends was rejected on paper. gRPC writes on the connection's own goroutine, so the limit would end before the work begins.

On an idle 32-core machine with four processors for each node, the versions ran alternately three times. Other changes lowered the baseline between them.

| Private median and p99, ms | No watch | 1,000 watches | Delivery |
|---|---|---|---|
| Before | 2.8-3.3, 6.0-6.9 | 7.3-9.5, 30-31 | 0.05-0.17 s |
| After | 1.9-2.0, 4.6-4.7 | 2.3-2.8, 6.5-7.6 | 0.25-0.36 s |

The p99 still rises by 41 to 61%, against a target of 20%. The watches still take half a core, and their pages leave in a burst each millisecond.

A slower pace does not close the gap. In later single runs, the private p99 was 4.7 ms without watches and 6.6 ms with them, which is 39% more. With a quarter of the pace it was 6.4 ms,
although the watches took 0.15 cores instead of 0.6, and delivery took 7.5 s instead of 0.4 s. So the number of pages is not the bottleneck. The larger pages, and the collection of the
leader's heap with 1,000 connections, were not separated.

## Costs

Delivery takes up to two rounds, and a round grows with the watches: 0.12 ms for each on four processors. Up to about 40 watches thus notice nothing.
Four processors send at most 500 MB/s to all watches. Watches of the `events` view with different filters each decode the entries, on up to three quarters of
the processors. Charging that to the pace would make 60 such watches fall behind on an idle node.

## Record mirrors

Each caller of `ListRecordChanges` scanned the end of the private chain for itself, and any entry woke all of them. `company/recentkeys` now decodes each new entry once,
keeps the last 8 MiB of keys with their indexes, and wakes the mirrors of a matching prefix. A mirror then reads only its own entries, and one that is further behind scans as before.

- **It keeps keys, not values.** A cache of values would be a second copy that an erasure must find.
- **An entry outside the prefix still ends a wait,** because the cursor tells a client how current its mirror is. It does so 1 ms later for each waiting mirror.
  The first version counted only the other mirrors. None then ever waited, so the count never rose.

`BenchmarkMirrors` has 1,000 mirrors beside 8,000 puts a second, on three nodes that share three cores. In three alternating runs, the delivery's median and p99 fell from
183-262 and 1,082-1,461 ms (`cefcc82e`) to 5-17 and 13-30 ms (`7d9f15f7`).
