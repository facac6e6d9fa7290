# What sets the p99 on 45 machines

## Problem

At 600,000 aged writes a second, the private p99 was 105 to 176 ms, and at 1,000,000 the largest company's queue overflowed. No goroutine was near a full core.

## Method

The first runs put the largest company on five machines of 4 cores and 6 GiB, with its 62 million records. Eight companies of one node supplied the
consortium's handoffs. Later runs used 45 machines with 8 million containers and 80 million records. Each figure is from one run of 20 to 45 s, and the
machines differ in speed by up to a factor of two, so only large differences mean anything.

Profiles show the mean cost but not the tail. For that, Go execution traces of 35 s were cut into intervals of 100 ms. Each interval had its slowest write, and
the time for which each goroutine ran.

## Causes

| Cause | Evidence | Change | Its own effect |
|---|---|---|---|
| The leader's machine is saturated by its network | 1.1 cores outside the process for 92 MB/s. The log's goroutines waited up to 67 ms for a processor | [Followers multicast](relaying.md) | The leader sends 29 instead of 62 MB/s at 550,000 a second |
| A new key is checked against each filter twice, one cache miss after another | 0.13 to 0.16 cores at 125,000 puts a second | The checks of 16 keys are prefetched together, and the lane is told which keys are absent | With the next row, an idle follower's lane and preparation fell from 0.45 to 0.31 cores |
| The lane reads transactions that another core has decoded | 0.075 cores in the first read of each | The lane prefetches 2 KiB ahead | 0.03 cores |
| Several clients choose the same follower | Both of two did in the first run | [The busiest follower passes one on](client-placement.md) | Four clients reached four followers within the warmup |
| A flush or a merge takes a whole core | Many intervals over 50 ms had one | They pause to take a quarter of a core, and more as a backlog grows | Not measured alone |
| **A merge holds up a garbage collection** | The merge ran 30 to 185 ms without preemption, twice a second. A collection that began meanwhile stopped the node, and the backlog then took 600 ms to drain | See below | Not measured alone |
| Other tenants take a machine's processors | With 0.5 of its 4 cores stolen, a leader gave all its clients 56 to 64 ms, and stayed. A follower that lost 1.5 gave 138 ms | Stolen time counts five times in the [choice of nodes](leader-choice.md) | Not measured alone |
| The proposer limits the largest company | Its handoffs had 450 ms, and the smallest's 180, while execution took 0.27 cores | The limit on an origin's open weight has a floor | Not measured alone |
| A row that only queries read is never cached | Each custody read decoded a table block for its holder's name | The lane caches such rows | 0.04 cores on a follower with 6,000 reads a second |

**The merge.** A table's writer appended each key's hash to one slice, up to 32 MB. Go copies a growing slice without preemption. The new slice lay in memory that the runtime
had returned to the kernel, which had returned it to the host, and touching such memory took 1.6 to 2.8 ms for each 2 MiB on a quiet machine. The hashes are now in pooled chunks of 32 KiB.
The runtime keeps free memory up to a tenth of the heap and has no setting for that, so an untouched ballast of 2 GiB makes it keep 200 MB more. These stalls are the slow seconds that earlier aged runs left unexplained.

Asking for huge pages under 2 GiB of the heap instead of 1 cut a node's page faults from 1.5 million in ten minutes to 28,000 in two.

## Variants in alternating phases

One run at 800,000 a second on 45 machines switched between these every 3 s, five times each. The figures are the median private p50 and p99 of those phases, in ms.

| Variant | Largest company | Six smallest | Kept |
|---|---|---|---|
| The base | 26.8 / 52 | 21.2 / 40 | |
| The SDK sends 0.5 ms after each commit, as it used to, instead of 2 ms | 27.4 / 127 | 22.4 / 44 | no |
| A follower with clients gets a large entry before its commit | 26.1 / 65 | 19.2 / 36 | yes |
| An entry every 3 ms instead of 6, with 8 in flight | 25.2 / 98 | 19.5 / 37 | only a deeper pipeline, since the largest leader has no processor time to spare |
| Both of the last two | 24.3 / 60 | 18.4 / 33 | |
| Six threads on four cores | 26.9 / 106 | 21.4 / 39 | no |
| Kernel time slices of 0.3 ms | 26.9 / 77 | 20.9 / 39 | no |

The largest company's p99 follows its merges here, and not the variant.

## The full ledger

With 8 million containers, 80 million records and rule version 2, the 45 machines committed all of 1,000,000 writes a second for 30 s. The medians were 27 and 141 ms, and the worst window had 229 / 455.
The [full size](../docs/performance.md#separate-machines-on-a-local-network), under rule version 3, does not sustain that rate. These are the largest company's machines at 1,000,000 offered:

| Resource | Smaller ledger | Full ledger | Limit |
|---|---|---|---|
| Busy cores | 2.6 to 3.0 | 2.9 to 3.2 | 4, less what the host takes |
| Of those, the node's process | 2.2 to 2.4 | 2.1 to 2.4 | |
| The log lane, in cores | 0.45 | 0.32 to 0.43 | 1 |
| Sent by the leader | 50 MB/s | 49 MB/s | The tunnel costs 8 ns a byte and 35 µs a packet |
| Disk writes | 71 MB/s on the leader | 82 to 90 MB/s | 580 MB/s |
| Disk reads | not recorded | 17 to 41 MB/s | |
| Resident memory | not recorded | 4.1 to 4.6 GiB | 6 GiB, with the page cache |

So the processors are the nearest limit, and the p99 passes 50 ms long before they are full: at about 2.3 busy cores, with some thread waiting for a processor 40% of the time.
The full ledger adds three costs, which one run cannot separate:

- The container table leaves under 2 GiB of page cache, so old rows and blocks come from the disk.
- Hashing the shared state takes 0.13 cores, and 0.3 while a snapshot is hashed.
- Rule version 3 compares a handoff with the container's other moves of that second. A follower does so in order for all requests that share a container. Keeping the newest 24 MiB of the shared chain in memory,
  and a cheaper comparison, cut that from 0.19 to 0.12 cores at 600,000 a second. At 1,000,000 it took 0.48, and only the two largest companies' handoffs took seconds. This stage is the first suspect.

At 400,000 a second, most of the missed windows fell in 100 s during which the host took up to 0.9 cores from the largest company's leader, and almost none from two of its followers. That was below the margin for
moving the leader. The margin stayed, because a needless move costs a distant company more than this.

Killing the leader at 1,000,000 offered elected another within 0.1 s. The company was already overloaded, and three followers then lagged and stopped serving, so its clients had no answer for up to 14 s.

## Cores, and earlier versions

The largest company ran on five machines beside three companies of one node, with 4 million containers and 20 million records. Rates are those of a whole consortium that would give it the same load.
Each step ran for 30 s, and most layouts were measured twice. The second time, the hosts ran about 200 test machines at once.

| Nodes | Highest step within the limits | Highest step without a failed write | Most private writes a second |
|---|---|---|---|
| 2 cores | none; 100,000 had 65 / 158 and 52 / 131 | 400,000; in the second series, one window failed at 250,000 | 133,000 |
| 4 cores | 400,000 | 600,000; 700,000; 800,000 | 248,000 |
| 8 cores | none; the lowest, 800,000, had 58 / 71 | 1,600,000; the second series failed at 1,200,000 | 422,000 |
| 4 cores, before this work | 200,000 | 500,000, the highest tried, at 115 / 216 | |
| 4 cores, release 0.1.0 | 100,000 | 100,000; it failed at 200,000 | |
| 4 cores, the tag `baseline` | 50,000 | 100,000, at 147 / 2,654 | |

## Pauses of seconds

Earlier runs had unexplained pauses of up to 2.8 s. They did not recur. A real-time process on each processor of 49 machines saw no pause above 87 ms in 40 minutes, and the nodes'
[stall log](../docs/monitoring.md#logs) showed at most 360 ms, on the overloaded company above. Under overload, one of the tunnel's connections had 3.5 MB queued and a round trip of 157 ms, so the tunnel remains a suspect.

## Wrong guesses

- The log lane was expected to be the limit. It takes 0.45 cores at 1,000,000 a second.
- The first spikes of 300 to 400 ms came from the generators' machine, when another generator on it touched or freed its heap. Each generator now has a machine, and all start at one `--start-time`.
- Collections themselves are short: 5 to 25 ms of concurrent marking every 2 s.
