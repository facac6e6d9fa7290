# Compressing a private value once

## Problem

At 440,000 writes a second the 45 nodes wrote 626 MB/s to a disk that is rated for 580 MB/s to new files. The leader
compressed each log entry with S2, and each of five nodes compressed the same values again for its private chain.

Runs are 18 s of the standard mix on 9 x 5 nodes, one for each column. The machine was shared, with a load average of 30
to 80 on 32 cores, so bytes are exact and times are rough. The log's row is what remains of the nodes' `write_bytes`.

| GB written at 440,000/s | Before | After |
|---|---|---|
| Private chains | 3.56 | 2.41 |
| Shared chains | 1.33 | 1.34 |
| State files left at the end | 0.35 | 0.34 |
| Write-ahead logs, and state files that were compacted away | 6.14 | 5.15 |
| All | 11.38 | 9.24 |

A private entry fell from about 99 to 67 bytes. At 44,000/s few log entries are large enough, and the private chains took
212 MiB before and 214 MiB after. The log's payload is about 3.2 GB by arithmetic; the rest is padding and, probably, the
zero fill of new files.

## Design

The leader puts the private transactions of a log entry in Zstandard frames of about 32 KiB, apart from the request ids and
digests. Each node decompresses them once, to execute them. Its chain stores a frame unchanged as one block, with about two
bytes for each entry that say which range it takes and whether its time and outcome differ from the previous entry's.

- `Append` compares each entry with the frame and compresses the block itself at a mismatch, so a bug in the caller costs
  CPU and cannot store wrong bytes.
- A block ends where its frame does. Boundaries now depend on the log as well as the entries, which is the same on every
  node. After a killed leader and a lost disk at 100,000/s, the three nodes of a company had identical segment files.
- The first plan was to store only frames that are used whole. With 0.2% of the writes retried, that could have excluded
  up to a quarter of them. A retry's transactions now stay in the frame unreferenced, and only a refused request excludes it.
- Below 12 KiB an entry has no frames, and each node compresses its chain as before. That bounds the rate of this path, so
  the change to S2 above 4 MiB a second and `storage.dense_compression` were removed.

## Codec

Transactions of 237 bytes from a run's own log or chain; thread CPU time, the best of seven passes.

| Codec, frame | Bytes | ns to compress | ns to decompress |
|---|---|---|---|
| S2, 28 KiB | 96.4 | 385 | 168 |
| Zstandard fastest without Huffman coding, 28 KiB | 79.5 | 786 | 185 |
| **Zstandard fastest, 28 KiB** | 61.5 | 923 | 256 |
| Zstandard fastest, 16 KiB | 64.2 | 993 | 301 |

S2's better level stored 88.7 bytes in 32 KiB frames, and Zstandard's default level gained nothing. Frames of 8 KiB took 69.9.

The shared chain keeps S2: 36.5 bytes and 110 ns for a handoff, against 25.1 bytes and 344 ns on each of 45 nodes. So do the
other records of a log entry, where Zstandard would save about 15 MB/s.

## Each change alone

| Change | Measured |
|---|---|
| Frames, with one write for each 1 MiB of blocks | `BenchmarkPut`, three alternating runs: background CPU 901-1,020 to 391-472 ns a put on each node; apply 1,005-1,167 and 1,071-1,133 ns. The leader pays about 540 ns more. |
| Writes of 260 KB instead of 13 KB | 1.75-1.92 to 0.83-0.86 ns a byte, in a program that only writes |
| 64 bytes of slack after the decoder's output, instead of 16 | 329 to 256 ns a transaction. The profile named the library's `safe` routine, which it takes below 32. |
| A large value in chunks of 128 KiB, on four goroutines | 5.5-8.3 to 2.4-2.5 ms to encode an entry with 1 MiB; S2 took 3.2 ms |
| The nearest count of frames instead of the next higher | Not measured alone. Building entropy tables was a quarter of the decoding. |

The gain in CPU is smaller than the gain in bytes, and smaller than expected. Compression, decompression, matching
and chain writes took 4.0 cores before and 3.0 after. Other changes and the machine's load differed between those profiles,
and the share of all samples stayed at 22 to 23%. In a busy cluster
the encoder takes 2.1 µs a transaction, over twice its time alone, probably because its 256 KiB table has left the cache.

Under an overload of 1 MB values on 4 x 3 nodes, the old code committed 300 to 419 writes a second and the new 315 to 348.
The runs cannot exclude a loss there.

## The page cache

`O_DIRECT` cost 0.72-0.80 ns a byte, no real gain on large buffered writes, and needs aligned writes and a cache of our own.
Writeback was already started after every 512 KiB, so a flush finds little to sync.

Growth of the page cache was a suspect for the stalls of long runs, since a virtual machine faults on each page that it
touches first. A chain that grows by over 1 MiB a second therefore evicts its pages 2 to 4 MiB behind the writer, at no
measurable CPU. After a run, 0.6 of 3.7 GB were cached. **The gain is not proved:** on a machine that had been busy for three
hours, 16 GiB of new pages cost the same as recycled ones, 0.5-0.66 ns a byte. The cost is known: a random read of an
evicted chain took 250-395 µs the first time, and 68-96 µs the second.

## Mistake

The writer waited for 1 MiB of blocks even if one of them ended a segment, so an idle node could not serve that segment for
another's repair. The earlier 256 KiB had the same fault, but was small enough to pass the end-to-end test. A block that ends a
segment now starts the writer.

## Not built

The leader decompresses the frames that it has just compressed, which is about 1.4% of the nodes' CPU. Avoiding that needs a
buffer that lives from the proposal to the apply, across leader changes.
