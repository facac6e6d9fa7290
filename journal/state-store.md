# The state store

## Problem

At 440,000 transactions a second, 45 nodes do 3.8 million applies on 32 cores: about 6 µs each for everything. In preliminary measurements, a Pebble get and
set cost 23 µs, and a Go map of 10 million keys cost 3 µs and seconds for each garbage collection.

Figures are CPU time from `BenchmarkMix` (2 million rows, half Zipf puts and half uniform get-and-puts, a flush after each million
transactions) on a 32-core virtual machine with a load average of 15 to 100. They are single runs unless a range is given.
Byte counts repeat exactly.

## The cache

Rows are appended to 512 KiB chunks and found through a sharded open-addressing table of 8-byte slots. Neither holds a pointer.
A row is overwritten in place unless a flush or a scan can see it, so starting either one only records a position.

Scans need unflushed rows in order. A skip list or B-tree would pay for that on every write. Instead each full chunk is sorted once,
by the first scan or flush that needs it, and the runs are merged. A page of 100 rows takes 0.2 ms over a million unflushed writes.
The first scan takes 70 ms (167 ms before the radix sort), and the flush reuses its work.

The first guess was 0.3 µs for a cached get and put. It was 0.55 µs, and 0.9 µs on a busy machine: two dependent misses to main memory.

| Change | Apply, for each transaction |
|---|---|
| Transparent huge pages | 545 to 519 ns, and the slowest batch of 500 went from 5 to 19 ms. Dropped. |
| Prefetching 8 keys at once | 815-1,009 to 416-451 ns |
| **Prefetching 32 keys at once** | 815-1,009 to 384-406 ns |
| Prefetching in eviction too | 382-402 to 341-364 ns |

Prefetching needs the keys before the contract runs, hence `contract.KeyPredictor`. A request of one transaction gains nothing.

## The flush

The first version took 1,502 ns and wrote 36.5 bytes for each transaction, compaction included. Each change alone:

| Change | Flush | Bytes | Kept |
|---|---|---|---|
| Row-oriented instead of columnar tables | 1,086 ns | 33.0 | yes |
| No compression | 1,288 ns | 39.0, twice the disk space | no |
| 16 KiB blocks | 1,330 ns; no gain with row-oriented tables | 35.2 | no |
| No Bloom filter in the last level, where `Get` ignores it | 1,440 ns | 35.3 | yes |
| Compaction after 8 flushes instead of 2 | 962 ns | 19.3 | after 4 |

With row-oriented tables, compacting after 2, 4 and 8 flushes took 1,047, 726 and 679 ns. Each waiting flush adds a table to every
uncached read, so 4 was chosen. A radix sort took the sorting from about 170 to 60 ns.

Waiting flushes also slowed the lookup of every new request id. Tables are therefore split at the first byte of the key. A new UUIDv7
lies beyond every table of its keyspace, and its lookup opens none: 0.5 µs, against 1.6 µs for an absent key inside a table's range.

Three runs of each, side by side:

| | Apply | Flush | Bytes | Live heap |
|---|---|---|---|---|
| First version | 843-922 ns | 1,619-1,665 ns | 36.5 | 206 MiB |
| **Final, ingesting tables** | 347-353 ns | 751-823 ns | 21.7 | 207 MiB |
| Final, with one sorted Pebble batch and `Flush` instead | 348-364 ns | 810-841 ns | 23.0 | 245 MiB |

The sorted batch is closer than expected, because Pebble keeps a large batch out of its skip list. Ingestion stays, since it holds no
second copy of the rows and is durable without relying on Pebble's flush order when its log is off.

Not built: spilling unsorted chunks at each flush and ingesting only at every eighth. On paper it saves another 0.5 µs, but a restart must
reload the spills, and a checkpoint gets a second kind of file.

## 50 million rows

The live heap is 311 MiB, peak resident memory 1,053 MiB, and opening takes 21 ms. An uncached read costs 4-6 µs at 2 million rows, 12 µs at
10 million and about 22 µs of CPU at 50 million. Its profile is flat: the read call, decompression, the block cache and the seek. A working set
beyond the cache would by that figure fill a core at 45,000 handoffs a second.

That run wrote 51 bytes and spent 1.3 µs on flushes and compactions for each transaction. Later runs on a busy machine wrote 86 and spent
2.3 to 2.6. The work in `apply-cost.md` is not the cause: commit fe06b2c, run beside it, wrote the same bytes in the same time.

## What the crash and corruption tests found

- **A marker without its manifest.** Pebble creates both under one directory sync. A crash image that kept only the marker could not be
  opened. The store's file system wrapper now syncs the directory before it creates a marker.
- **A flipped bit that panics.** The row-oriented footer has no checksum, and version 4 with one bit flipped is a columnar format, on which
  Pebble panics at every start. The wrapper checks the version when a table is opened, and a test flips each bit of the footer.
- **A damaged manifest can look torn**, so the store may open at an earlier flush. That is safe for a node with its log: the metadata goes back with it. A restore has no
  log, so `checkManifest` now tells the two apart where it can.

## A large row delayed the report of damage

The independent check flipped a bit in the table that held the metadata, then one row of 0.9 MB. Pebble searches a damaged
block for a flipped bit, with a checksum of the whole block for each candidate, so `Open` took 18 s and the node's intact log could
not vote meanwhile. The metadata is now stored in rows of 16 KiB. Other large rows, such as the results of a large request, can still
delay the read that meets their damage.
