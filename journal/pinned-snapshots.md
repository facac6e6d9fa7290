# Pinned snapshots

## The problem

In the aged run at full size, a node wrote 35 MB/s instead of 9.5. Every 16.8 million entries, each node of a voter encoded the whole shared state
once to hash it, and again to write it, at full speed and whether or not a company joined.

## Where the bytes went

We ran the aged mix at a tenth of its size: four companies of one node on four cores, 5 million containers, 25 million records, 4,400 writes a second for 420 s,
and a snapshot every 1.68 million entries. A temporary log named each finished file. It is one run, and the figures are for one node.

| | Preload, MB | First 60 s, MB | Other 360 s, MB | Ten times that, MB/s |
|---|---|---|---|---|
| Flushes, with the container table | 786 | 17 | 53 | 1.7 |
| Merges | 510 | 48 | 45 | 2.2, and 8 in the first minute |
| Snapshots | 1,333 | 0 | 0 | 1.5 over their interval of 50 minutes |

The preload's last snapshot had 463 MB, and ended 2 s before the run. At full size it has 4.6 GB and takes ten times as long, so it falls into the run.
Over 180 s, that is 25.7 MB/s, which is the excess. This is an inference: the full size was not run again. Averaged over hours, merges write somewhat more than snapshots did,
but they are spread out, and their rate grows with the logarithm of the state instead of with its size.

## Options

| Option | Result |
|---|---|
| An incremental digest, such as a sum of row hashes | Not built. It reads and hashes the old and the new value of each written row, on the path of a handoff. A joiner could not check one chunk with it. Only rule version 6 would gain. |
| A Merkle tree over ranges of keys | Not built. Scattered writes touch every range within an interval, so it would hash nearly everything too. |
| Pin the files, and write the snapshot at the first request | Not built. It needs the same reader of the table's files, and adds a delay and the space of a copy. |
| **Pin the files, hash once under the background budget, and produce each chunk on request** | Chosen. The bytes and digests stay as they were under all rule versions, and a handoff does no further work. |

## The design

A pin is a state store of its own: hard links to the shared keyspaces' tables and the container table's files, and one commit with the rows that were unflushed at the point.
So it has the store's checksums and parity, outlives a replaced ledger, and needs no entry in the live manifest. It takes space only as the live store deletes its files.

The hashing notes the record in which each chunk starts. A chunk of rows is an iterator from that key. A chunk of the table is assembled from up to 512 files, of which each has a few
changed rows of every range. Their blocks have 256 KiB, so a chunk would read 26 MB from 104 files. The first read of a block therefore splits it into extents of 8 KiB, in memory.
The format's checksum is a running one, so each extent can be verified alone, and no format changed.

- **The pin precedes the hashing.** Before, a restart during the hashing lost that snapshot on the node. The budget makes this period longer, so a node now hashes an unfinished pin after its start.
- **A node checks each chunk against its own digest.** Damage is repaired from the parity or refused, and so no longer makes an honest company look false.

## Measurement

`go test ./internal/snapshot -run none -bench Snapshot -benchtime 1x -containers 50000000` ran once for each version, without a budget, on a shared machine with a warm page cache. The snapshot had 3,449 MB.

| | Before | After |
|---|---|---|
| Written at a point, MB | 3,449 | 20 |
| Hashing and storing, s | 8.8 | 8.2 |
| Serving from one core, MB/s | 4,202 | 414 |

With the table in memory, at 5 million containers, the time fell from 1.2 to 0.7 s. At 50 million, most pages are now [read from the files](row-table.md#rows-on-the-disk), which takes that gain back.
A node sends a company at most 32 MiB/s, so serving one takes under a tenth of a core.
