# The age test

## Problem

A node's disk, memory, start and replacement should depend on the fleet and the configured caches, and not on the ledger's length. The brief's load gives 1.4 trillion
entries a year, so no benchmark shows a violation: the wrapped keys of automatic disclosures were the largest growing item, and the manual did not know of them.

## Three tests

| Test | Runs | Small scale | With `-args -large-age` |
|---|---|---|---|
| `age.TestNodeCostDoesNotGrowInAYear` | The aged mix on four voters and a participant, with a directory archive and a fleet of 2,000 | 41,000 writes | 2.6 million |
| `lsm.TestStateCostDoesNotGrowInTenYears` | The planners of merges, disk filters and residency, on a manifest without files | 1/64 of the rows | All rows |
| `continuous.TestArchiveBookkeepingDoesNotGrowInTenYears` | A catch-up's, a backup's and the hourly check's lookups, against a mock bucket that computes its keys | 240,000 segments | 9 million |

The first finds its figures by itself, at six ages:

- **File sets:** the paths in the data directory, with numbers and hashes replaced. Each has a count and a size.
- **Row sets:** a keyspace or, in a shared contract, the first byte of its own key. They are read from a copy that the catch-up client takes.
- **Start:** the file operations, by file set, that open that copy. The log is not opened.
- **Memory:** the goroutines, and the live heap by the package that allocated it, of nodes that never restart.

A figure grows if its last third exceeds its first by 15% plus its kind's noise, and it has risen in both steps. Each role is judged alone, so a new kind of member is one more row of `roles`.

## What cannot be scaled

Every setting is divided by the scale's factor, but at any factor that fits a test, most reach the least value with which a node works, such as 64 KiB for a segment.
The report log, the company log and several caches have constants instead of settings. They fill during the test, so each is judged by its limit, which says little at the small scale.
The rules fix the entries between two join snapshots, so the test ends an epoch before each sample. The index of record histories stores its first rows after 262,144 writes, so only the large scale has them.

## Wrong guesses

| First version | What happened |
|---|---|
| Restart the node for each sample, and count the bytes that its process reads | The log made that 46 to 59 MB at any age, which hid everything else. Restarts also hid leaks. |
| One figure for the heap | 64 MiB of it are ballast, so the tolerance was 130 bytes for each write. |
| Divide `storage.index_memory` down to 4 KiB | A disk filter has 512 files at any size, and their rebuilds made the state's files vary eightfold. |
| Wait for a fixed time until request ids expire | Their clock advances with writes, and makes up for a pause at a sixteenth of the real time. The wait grew from 3 to 18 s. The measured companies now write all the time, and the test waits for a marker id. |
| Read one page of a list to build the container index | The page token pinned the state. The test reported that rightly, as a growing undo log of the row table and 53 more table files. |
| Compare only the first and the last third | A relay's cache of 8 MiB began to fill halfway through, and failed the test. |
| Expect the state's files to grow | With three runs at once on two cores, 500 kB of early files hid the growth in one. The figure now omits the live rows, which have exact figures of their own. |

## Slopes

One run at the large scale, under rule version 6's first draft, gave these slopes on the first voter. It took ten minutes on four loaded cores. Rows count their uncompressed keys and values.

| Figure | In the scaled year | Meaning |
|---|---|---|
| Keys and bitmaps of automatic disclosures | 11.1 MB | 5.8 TB in a real year, on every member |
| Join snapshot, without the report log | 11.4 MB | 6.0 TB, nearly all of it those rows |
| Records | 26.1 MB | One row for each new key |
| Index of record histories | 9.3 MB | It rises in steps |
| Late movements; corrected entries; retracted entries | 4.1; 4.4; 2.5 kB | 31; 33; 19 bytes for each |
| Undated ids of shared requests; final refusals | 24; 15 kB | 31; 112 bytes for each |
| Catalogs of the two chains | 295 kB | 52 bytes for each segment, or 47 MB in a real year |

No package's heap, no operation of a start and no other file set grew. Before its limit, `archive-cache` grew by 6.0 MB in a year of the small scale.

The planners give these figures for the largest company, with 5,000 new keys and 10,000 writes a second, and the row sizes measured on real nodes.

| Figure | After one year | After ten |
|---|---|---|
| Records | 2.9 TB | 29 TB |
| Index of record histories | 3.1 TB | 31 TB |
| Disk filter of the records | 275 GB | 2.8 TB |
| State files; manifest | 113,000; 8 MB | 1.1 million; 81 MB |
| Written by flushes, merges and filter rebuilds in that year, with one flush a day | 67 TB | 753 TB |
| Request ids; resident filters; runs of a keyspace | 4.8 GB; under 1 GiB; 8 | The same |

## Bounding the archive's bookkeeping

Before, each of these listed all segments, at 1,000 for a request, or looked each one up. The counts are for nine million segments in two chains; those before are computed.

| Step | Requests before | After | How |
|---|---|---|---|
| A node's catch-up | 9,000 | 38 | It lists the newest 16,000 of each chain, and older ones of which some node has a file. It could obtain no other. |
| The leader's hourly check, also after each election | 9,000 | 160 | The newest 16,000, the next 64,000 from a cursor, and those that were missing. A cycle takes 7 hours at one year, and 3 days at ten. |
| Expiring a base backup | 9,000 | 4 | Only the segments that the oldest base backup lacks can keep it. |
| `backup create`; a restore takes the same path | 9 million | 9,002 | They list, and look up only what the listing lacks. Both promise to find every lost segment, so this still grows. |

- A directory cannot be listed from a name on, so a page would have read all its names. `Store.ListMissingNames` lets a directory look each name up, and S3 skip from page to page.
- The cursor starts at a random step and is not stored. After an election, the status names an old missing segment again only when the cursor reaches it.
- `archive-cache` grew by a segment's index for each segment. It is now an LRU cache of `archive.cache_size`. Prefetching first stopped only at three quarters of that, and never ended if an eviction
  left less. A slot for each segment number modulo a count needs no memory, but bounds no bytes.
- The filters of the history index took half of `storage.index_memory` and a disk filter, although it is read by range. It now gets neither, and a lookup reads one more index block in each run.
- The inventory still names every segment: 392 MB at ten years, in each base backup, catch-up and the leader's memory. A catch-up beyond 16,000 segments fetches it from every node. Bounding it changes a stored format.
