# The failures at scale, at their size

An independent model ran these on commit `98dde61`, with real processes, and found no broken promise.

## Catch-up on 300 million entries

Each case ran once, on a 32-core machine that other work kept busy. The entries were far smaller than real ones, which take 66 to 78 bytes, and there
was no archive.

| Case | Result |
|---|---|
| One of three nodes misses 301 million puts on 100,000 keys, of about 1 stored byte each | It follows again 24 s after its start, under 5,000 writes a second. |
| One of four companies misses 301 million handoffs of 12 stored bytes, with a raised quota | It replays them in 15.5 minutes, at 310,000 to 420,000 a second, despite a lying source, kills and pauses. The others' longest pause of handoffs is 243 ms. |
| An empty node copies those 305 million entries, 3.9 GB | It votes after 39 s. |
| A new company joins from a snapshot of 262,000 containers | It votes 1.2 s after its start. |

All records, 5,600 containers and up to 304,000 sampled entries matched the acknowledgements, and an audit of the private chain passed. The peaks were
667 MiB of resident memory and 231 open files. While a joined node still fetches the old entries, a receipt for a history of 3,760 entries took 87 s.

## Two liars at 44,000 writes a second

19 runs of 9 x 5 nodes on an idle 32-core machine covered all 12 faulty modes and both engines of each layer, with no violation. Most lasted 20 s.

| Case | Private / handoff p99 in the worst window, ms |
|---|---|
| No faulty company | 19 / 78 |
| Both equivocate, with `pbft` and with `fastbft` | 14 / 59 and 15 / 53 |
| Seven modes at once, with bursts of 10,000 | 32 / 118 |
| `fleet` with `costly-writes` | 97 / 350, which misses both limits |

## Recorded requests under faults

An independent model's checker ran on `9f89003`, with an archive and 100 s of random faults for each row. They include damaged files, old disks,
partitions and outages. It found no violation.

| Companies x nodes | Engines | Cache | Calls |
|---|---|---|---|
| 9 x 5 | `raft`, `pbft` | 1 MiB | 229,128 |
| 9 x 5 | `paxos`, `fastbft` | default | 152,852 |
| 4 x 3 | `raft`, `fastbft` | default | 284,768 |
| 4 x 3 | `paxos`, `pbft` | 1 MiB | 258,831 |

Another such model followed the manual through five restores and an offline recovery on `256a5ec`, with nine companies and 15 nodes under load. Of 5,375
acknowledged requests, only the 355 private writes and two linked puts that followed a backup were lost.
