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
