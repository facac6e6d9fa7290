# The workload generator

All figures are from a 32-core virtual machine that other builds and clusters shared (load average 35 to 110), so they are upper bounds.

## Problem

The generator shares the cores with 45 nodes at 440,000 writes a second, and must still check every answer. Three requirements conflict with an open loop: a handoff needs a container that the sender holds, a conditional put needs the current version, and a deliberate loser must not count toward the rate.

## Making answers predictable

| Option | Result |
|---|---|
| Draw a container by Zipf and send from its holder | Rejected on paper. The most popular of a million containers gets 6.5% of the draws, 260 handoffs a second at the base load, but one handoff takes 10 to 60 ms. Either most are rejected or the loop closes. |
| Keep each company's idle containers in classes of doubling popularity, draw a rank, and take an idle one of that class or the next | Chosen. One handoff or one race for each container is in flight, so its answer is exact. The hottest containers move as fast as the ledger allows. |

Receivers drawn by traffic share would drain the largest company, because nobody hands off to itself. The receiver weights are fitted so that each company's inflow equals its outflow.

A conditional put on a hot key would usually lose to a concurrent put. A put becomes conditional only when its key has no write in flight; otherwise the next such key takes its turn. The key distribution is unchanged, and a rejection is excused only if another put of that key started meanwhile.

## Checking against the ledgers

Keeping each request would take gigabytes for a minute at capacity. An order-independent sum of hashes takes no memory, but cannot name the wrong entry or skip writes with an unknown outcome. The choice is a 4-byte fingerprint of contents and outcome at each acknowledged index. It also catches two acknowledgements of one position at once. Loading a million containers took 10 s on 9 x 5 nodes.

## Cost

| Measured | CPU |
|---|---|
| Generating, checking and recording one put, with no SDK (`BenchmarkPut`) | 0.75 to 1.0 us, 3 allocations |
| The whole process at 440,000 writes a second offered and 354,000 committed, on 4 x 1 nodes | 2.4 cores, about 5 us an operation with the SDK and TLS |
| The whole process at 44,000 a second on 9 x 5 nodes | 0.9 cores |

The profile at 200,000 a second is flat: allocation 15%, value generation 12%, Protobuf encoding 8%, system calls 6%.

## The timer: tried and removed

Go rounds a sleep up to a millisecond when the process is idle, and that lag counts as the ledger's latency. A timerfd avoids it (commit "Pace the generator with a timerfd"). Three alternating runs each, 4 x 1 nodes at 20,000 writes a second:

| Timer | Private p50, ms | Generator lag p99, ms | Generator cores |
|---|---|---|---|
| `time.Sleep` | 3.95, 3.50, 3.89 | 1.6, 1.6, 1.4 | 0.85, 0.78, 0.92 |
| timerfd, at least 100 us apart | 3.46, 3.25, 2.83 | 1.2, 1.0, 0.9 | 1.30, 1.45, 1.76 |
| `time.Sleep`, second series | 3.06, 2.85, 3.02 | 1.3, 1.4, 1.4 | 0.94, 0.95, 0.95 |
| timerfd, at least 300 us apart | 3.12, 2.67, 2.59 | 1.3, 0.6, 0.5 | 1.22, 1.63, 1.70 |

The gain is 0 to 1 ms at the median for 0.3 to 0.8 cores that the nodes then lack. `time.Sleep` stays, and the report prints the lag. So every reported latency includes up to about a millisecond of the generator's own, and the nodes see slightly larger batches than exact arrivals would give.

A second attempt drove all timers from one periodic timerfd. On 9 x 1 nodes at 44,000/s, a period of 250 µs halved the lag to
0.5 ms, cost 0.2 cores, and left the private median at 2.4 ms: an arrival that is generated late usually still waits for
the same frame of the SDK.

## The generator's runtime

| Change | Measured | Kept |
|---|---|---|
| Few processors | 44,000/s: 1.37 cores with 20, 1.31 with 4, 1.02 with 2 and 0.64 with 1, at the same lag | 2, and one more for each 50,000/s and each 1,000 connections; doubled at 60% use |
| A pool of operations and their values | 13% of the profile moved to cache misses on lines that another core had written | no; one value buffer for each company, which a target copies |
| Huge pages alone | private p99 98 and 114 ms against 20 and 49, on busy cores; probably the first touch of each page | only with the next row |
| Touch the heap before the run, `GOGC=400` | page clearing was still 9% of the profile under overload, as the heap's goal follows the writes in flight | replaced |
| A fixed heap of 0.9 GB, as a memory limit | no page clearing; a collection every 1.6 s, which stopped the process for 1 to 12 ms | replaced |
| A fixed heap for 10 s of allocation | a collection every 9 s | yes |

With the SDK's changes (`client-api.md`) but before the last two rows, in alternating runs at 440,000/s on one overloaded
9 x 5 cluster, the generator took 1.85, 1.82 and 1.86 cores against 2.75, 2.38 and 2.47, and its lag p99 was 10 to 53 ms against
245 to 721 ms. At 44,000/s it takes 0.7 to 0.8 cores against 1.3.

The first limit on processors ignored connections. On two processors, 10,000 clients fell behind, took their nodes for
silent, and dialed other nodes for the rest of the run, although the processors had doubled to 16.

## Mistakes

- The longest pause was first the smaller of an answer's latency and the time since the previous answer. A test with a 500 ms stall got 66 ms: after a stall the newest operation can be answered first. It is now the overlap of any operation's wait with a gap between answers.
- Load's rebalancing handoffs had no event time, which the API refuses. Only a second run on the same cluster reaches that path, so a test now does that.
- `--byzantine proposer=...` failed on a new 9 x 5 cluster, because a node reports no proposer until an agent has started.
