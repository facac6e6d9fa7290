# Lists of containers, and their index

## The problem

A trial with 200,000 containers needed 25,000 history calls for demurrage, and 22 s for a voyage. The state has no location, voyage or
start of custody: they follow from the history after corrections, and from details that only some companies decrypt. The target was a first
page in 5 ms and 100,000 rows in 1 s among 5 million containers, for at most 10% of the capacity.

## Options

Only the last was built. The other figures are estimates.

| Option | Why not |
|---|---|
| Rows in the shared state | They differ between companies, and would slow execution. |
| Secondary indexes in the state's tree | A handoff rewrites up to seven keys, at many times the 1 µs that its execution should cost. Backups, copies and repairs would carry them. Combined filters and the count of unreadable rows still need a scan. |
| A table in memory on every node | It adds 80 bytes to the 53 of each container, and decrypts every readable move, on nodes that nobody queries. |
| The same with copy-on-write snapshots for paging | At 4,000 scattered moves a second, each open list would pin a whole copy within seconds. |
| A table in memory from a node's first list on, with an undo log | Chosen. |

## The design

`custody.Summary` is defined by the projection. `ApplyEntry` advances it for plain moves without a read, and declines all else. A test compares
both with a projection of the whole history; 3,000 random histories agreed under each of rule versions 2 to 4.

The index is only a cache. Whenever it lacks a row's version, the list reads that container's history in its own view. This one rule covers a build
in progress, a correction, a disclosure, an overwritten undo log, a changed prefix and the memory limit, so none needs an error of its own.
The build is discarded when the replica opens another chain, the encryption keys change, or governance corrects the time. A checkpoint counts
only if the chain has its root hash, so restores and recoveries need no code.

Rows are sorted by number, in chunks of up to 1,024. A chunk counts its rows by holder, owner, state and access, and has a Bloom filter of its
labels. A scan thus skips most chunks and still counts unreadable rows exactly. The exception is a label combined with `held_longer_than`,
which must read the rows of chunks with unreadable ones.

A build replays the chain up to 32 entries for each container. Beyond that, or if an entry is unavailable, it reads the end of each history,
so its time does not grow with the ledger. The factor 32 is an estimate.

## Figures

Four companies of one node, 5 million containers and 6 million entries, through the Go SDK, on 11 cores of a machine with a load average of 50 to 100.
They are single runs of `go test ./test/readbench -run none -bench ContainerList -containers 5000000`. The second figure is at 44,000 writes a second.

| List | First 100 rows, ms | All rows, ms | Rows |
|---|---|---|---|
| Holder | 1.7, 2.0 | 446, 569 | 100,000 |
| Yard | 1.8, 2.4 | 350, 403 | 75,000 |
| Days held | 1.4, 3.0 | 410, 547 | 100,000 |
| Voyage | 3.6, 6.1 | 64, 125 | 5,000 |
| No match | 3.6, 3.0 | | 0 |

These runs took 256 candidates for a page of 100. It is now 128, which was not timed again.

The first build took 37 s, and loading the checkpoint of 86 MB 3.7 s. The indexed node had 1.2 GB resident, and the others 0.6 to 0.7 GB.
At 44,000 writes a second, the index took 4.3% of its node's profile, or 8 µs a handoff, of which decryption was 42%.

## The share of the capacity

9 x 5 nodes ran the standard mix with 200,000 containers at 300,000 writes a second for 10 s, alternately, on 32 otherwise idle cores.

| Indexed nodes | Node cores | Private p99, ms | Handoff p99, ms |
|---|---|---|---|
| None | 23.3, 22.2, 22.3 | 182, 76, 54 | 317, 162, 146 |
| All 45 | 26.4, 25.7, 25.9 | 856, 164, 139 | 1,376, 287, 285 |

So an index on every node adds 16% of processor time, which misses the limit of 10%. One indexed node in each company should add about a fifth of that; we did not
measure it. A client that names no node eventually starts the index on every follower.

In a profile under load, the index took 5 µs a handoff: 39% to decrypt, 19% to find the row, 16% to replace it and 16% to decode. No single change closes the gap.
Merging the updates of one container within a step would gain only for skewed containers, and was not built.

## Wrong guesses

- A registration seemed to need no earlier entries. But a late movement pulls a transfer of an annulled claim into a partial projection, which then
  delayed `held_since`. The comparison with `custodymodel` found that. The first random test had no dated second registration.
- The new fields were `optional`, to keep them out of `GetContainer`'s JSON. That JSON omits empty strings anyway.

## An attempt to cut the cost

Each chunk got tables of the last known offset for a hash of the key and of the class, which replace a binary and a linear search. Replacing a random row of 200,000 took
1,552, 1,726 and 1,454 ns instead of 1,947, 1,822 and 1,954. In a cluster the index fell only from 25.8 and 23.8% of the profile to 23.9 and 23.3%, for 6 more bytes a row, so
they were dropped. Three calls of `hmac.New` and the AES key schedule are a fifth of the index; avoiding them means writing HMAC and CTR by hand. Both together would not reach the limit.

On `367f5d06`, 9 x 5 nodes ran once each at 350,000 writes a second with 100,000 containers. The p99 is that of the worst company and 2 s window.

| Indexed nodes | Node cores | Private p99, ms | Handoff p99, ms |
|---|---|---|---|
| None | 21.0 | 38 | 147 |
| One in each company | 21.7 | 41 | 150 |
| All 45 | 25.3 | 105 | 200 |

One index in each company thus costs 3.5%, within the limit. An index on every node costs 21%, more than before, because the rest has become cheaper.

## Fifty million containers

The rows need 4 GB, and the default limit is 1 GiB, so there was no index at that size.

| Option | Result |
|---|---|
| Rows in a state store, and narrow columns in memory | Not built. The key and the filtered columns still take 18 bytes a row, which is the whole limit. |
| The same without columns | Not built. Each iterator merges the unflushed rows, at an estimated 60 µs for each match. |
| Rewrite single rows in a file | Not built. Each move would write a page of 4 KiB. |
| **Spill whole chunks, and keep changed rows in memory** | Chosen. Below the limit nothing is written. |

A chunk has sorted resident rows, which replace those in its slot of an unnamed file. Above the limit, chunks are written in turn. The checkpoint stays the only durable copy,
so the spill file needs no recovery. After a failed read or write, or on a full disk, the node drops the index, and lists read histories.

| Step, in `BenchmarkTable` with a third of the moves unreadable | First 128 rows of a voyage, ms | No match, ms |
|---|---|---|
| Before, with 4,056 MiB of heap | 15.5 | 432 |
| Spilled chunks, with a label filter of 4 bytes a row instead of 1 | 13.3 | 28, and 750 for the slowest 1% |
| A random multiplier for each chunk's filter, and overlapped reads of the label hashes (at a tenth of the size) | 10.2 | |
| A second filter for each block of 64 rows (at a tenth of the size) | 2.6 | |
| The same at the full size, with 1,027 MiB of heap | 1.6 | 12 |

These are medians of single runs on a loaded machine. We expected the read to be the cost of a match, but it was under half of 80 µs; the rest was spread over the merge and the comparison of 1,024 rows.
Only reading fewer rows helped. The slow 1% were labels whose bits a few common locations covered, in every chunk at once.

The checkpoint now defines each move once, which cut its loading from 96 to 17 s, and is written beside the updates. A move costs 9 to 12 µs instead of 4.

A real node then registered 50 million scattered containers, 5,000 for each voyage, with the default memory settings, while other tests loaded its cores. The figures are from one run, with a warm page cache.

| | |
|---|---|
| First page of 100 rows through the SDK, median and p99 | 4.2 and 9.2 ms; after a restart, 1.6 and 3.5 ms |
| A voyage without containers | 15 to 19 ms, and 29 to 43 ms |
| The first build | 437 s, in which the node wrote 12 GB |
| From a start until the index serves lists, five starts | 19 to 32 s, and once 135 s |
| The node's peak memory | 3.0 GiB |

That run also showed an exit of 20 s. Partly filled slots left a hole each, so the file had an extent for each chunk. A slot's first write now fills it.
