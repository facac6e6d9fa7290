# Own tables in place of Pebble

## Problem

A new record key or request id must be looked up before it is written. With Pebble that cost 48 µs at 132 million rows, and
240 µs to 1.1 ms with caches scaled to a day's age: its `Get` ignores the filters of the last level, and the other filters share
an evicting cache with the rows. Expiring an id wrote 300 to 500 bytes. A copy of the state could be verified only by reading every
row. We also parsed Pebble's manifest to tell damage from a torn write, and reported failed syncs to it as successes, because it
otherwise ends the process.

We used little of Pebble: no log, no memory table, no batches, no snapshots. Every flush was an ingestion of sorted tables.

## Options

1. **Tune Pebble.** Filters of 14 bits a key on all levels, used through `SeekPrefixGE` with `UseL6Filters` and one iterator for
   100 lookups; 10,000 open tables; 64 MiB tables, or 2 MiB ones when the cache is small, since a filter is loaded whole.
2. **Pebble's `sstable` package under our own manifest.** Not built. Its reader reaches the block cache through internal types,
   and has no way to read part of a filter.
3. **Own tables.** Sorted blocks of 4 KiB, a blocked Bloom filter and an index that stay in memory, runs merged four at a time,
   and a manifest that is replaced whole.

`BenchmarkAgedIndex` in `internal/storage/lsm` gives options 1 and 3 the same 55.5 million scattered record keys, in flushes of
500,000. That count leaves nine runs, near the worst case for option 3. 256 MiB holds all filters. 16 MiB holds a sixth of them, as
1 GiB would after eight days of the largest company. The ranges cover three runs. All twelve processes ran at once on an otherwise
idle 32-core machine, with the files in the page cache, so times are higher than alone and no read reached the disk.

| | Pebble, 256 MiB | Tables, 256 MiB | Pebble, 16 MiB | Tables, 16 MiB |
|---|---|---|---|---|
| New key: µs | 3.3-4.1 | 2.2-2.4 | 69-77 | 6.3-6.8 |
| New key: reads, bytes | 0.02, 47 | 0.02, 69 | 2.8, 248,000 | 1.02, 15,700 |
| Old key: µs | 16-19 | 6.7-7.5 | 83-93 | 11-13 |
| Old key: reads, bytes | 0.92, 2,500 | 1.01, 4,200 | 4.8, 255,000 | 2.7, 20,600 |
| CPU to write a row, with merges: µs | 4.3 | 1.3 | 4.5 | 1.7 |
| Bytes written for a row | 142 | 65 | 151 | 78 |
| Bytes on disk for a row | 19.6 | 18.5 | 19.7 | 20.2 |
| Peak resident MiB, with the benchmark's own | 343-399 | 437-525 | 142-157 | 360-370 |

The wrong guess was that Pebble would be far behind on new keys everywhere. While its filters fit it is close, so the 48 µs came from our
settings and from `Get`. It also uses less memory, because its cache is outside Go's heap and our writers leave garbage. We chose the tables for
the rest: a third of the CPU and half the bytes on the write path, and one small read once the filters no longer fit.
They also drop expired ids without tombstones, name files by digest and need neither workaround.

The price is about 3,100 lines of our own, parity included, in place of 700 around Pebble. A merge needs room for a second copy of its runs, which for the
largest is the whole keyspace, so it waits while the disk lacks that room. Pebble stays as the file system interface, and to read 0.1.0's data.

## One read when the filters do not fit

| Option | Why not |
|---|---|
| A page of each run's own filter | One read for each run outside memory: about ten after a year. It remains the fallback. |
| A single leveled run below the resident ones | One read, but by arithmetic it rewrites 2.7 TB every two days after a year. |
| Interleave the filters of tables with the same key range | Every run must be cut at the oldest one's boundaries: an estimated 480,000 files. |
| One sorted set of fingerprints | It can grow without the keys, but cannot forget expired ids or say which run to read. |
| **One filter for each run, interleaved by hash** | Chosen. It adds 1.7 bytes a row, and is rewritten whenever a run leaves memory. |

A page of 16 KiB answers for all runs. Each run passes 0.2% of absent keys, which costs the 0.02. Between a large merge and the
rebuild that follows it, the new run takes one more read.

## Each change alone

| Change | Measured |
|---|---|
| Load the filter blocks of all runs before testing any | 1,629 to 606 ns for a new key over seven runs. One pair of runs, side by side on a busy machine. The table above predates it. |
| Expiry as a bucket in the value, and one number for the keyspace | Counted in `TestExpiredTablesAreDroppedWhole`: dated ids are written once, and an expired table is deleted unread. Buckets in the key would have cost a probe for each bucket. |

An expired row can hide an older one with a later bucket, such as a queued request's. A table is therefore dropped unread only if no older,
live table overlaps it. Otherwise it is read, and leaves a deletion for each key that an older filter passes.

## Checks

`TestRandomErrorsAndPowerLossesKeepEveryAcknowledgedFlush` compares the store with a map, while random operations fail and the power is lost
during background merges. Other tests cut the power, or fill the disk, at every file operation of a flush, a merge and the migration.

Release 0.1.0 reads no format file. Reading its code showed that it would take a migrated ledger for an empty one and delete its only
segment. The migration therefore leaves a directory where Pebble wants its lock file, and 0.1.0 exits there.

## Record reads

A random read decompresses the block that holds the record, so the block's size sets the rate. `BenchmarkRecordReads` in
`internal/testing/bench` read 4 million records on 4 cores of an idle machine, without the API. The ranges cover three runs.

| Bytes decompressed at once | Reads a second | Records a second in a prefix scan | Bytes on disk for a record |
|---|---|---|---|
| 32 KiB | 75,000-81,000 | 75,000-85,000 | 72.6 |
| 16 KiB | 108,000-117,000 | 105,000-112,000 | 77.2 |
| 8 KiB | 122,000-151,000 | 125,000-165,000 | 85.5 |

A node now compresses a block in parts of 16 KiB. We expected the rates of 16 KiB blocks, but three later runs gave
89,000-96,000 reads and 88,000-93,000 scanned records a second, at 75.9 bytes. That misses the targets of 100,000 and 200,000.
Blocks that the leader compressed stay whole. A scan is no faster than random reads, because neighbouring keys were
written at different times.

## Three sizes

One company of three nodes ran on separate virtual machines, with SeaweedFS as its S3 archive. The measured node had 4 cores,
and the load during each measurement was 10,000 writes a second. Each figure is from one or two runs.

| Private entries | 1.7 million | 22 million | 133 million |
|---|---|---|---|
| Local chain; state, in MiB | | 1,516; 235 | 8,380; 1,782 |
| Resident MiB; its peak | 275 | 644; 837 | 1,067; 1,330 |
| Ready after a graceful restart | 0.2-0.5 s | 0.15 s | not measured |
| Ready from an empty disk | 4.2 s | 10.0 s | not measured |
| First backup | 132 MB, 0.8 s | 1.73 GB, 11.8 s | 10.1 GB, 63.6 s |
| Repeated backup | 10 MB, 1.0 s | 53 MB, 1.7 s | 24 MB, 3.5 s |

At 133 million entries the node exited when the script restarted it after SIGKILL, and its log was lost. The script could
start a node while the old process still held its ports, which is the likely but unproven cause. Thirty such restarts on
one machine, at up to 124 million entries, all succeeded.

## Not built: the cold tier

The index of records still stays on the local disk, at about 20 bytes a record. Moving each node's old runs to the archive is easy
now, since the interleaved filter is all that a new key needs. It would be wrong for two reasons:

- Runs differ between nodes, and the archive never deletes. Five nodes that each upload a row, and again at each of about three merges, would store 360
  bytes for a record whose entry takes 70.
- Apply would read the archive for 0.2% of new keys for each cold run, so an outage would stop every write.

It needs one node to build a cold run that a log record announces to the others, and the receiving node to put the cold values into the request.
A node may use those values for any declared key that its local runs lack, if its cold runs are older than the receiver's applied index.

## Repeating the count of disk reads

The filters fit with `-memory 256`
(MiB), and do not fit with `-memory 16`. It also measures the cost of writing.

```sh
go test ./internal/storage/lsm -run '^$' -bench AgedIndex/tree -benchtime 1x -rows 55500000 -memory 16
```
