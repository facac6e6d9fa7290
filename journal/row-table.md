# The resident row table

**Problem.** With 12 million containers, two thirds of apply's time was Pebble's `Get`. The fleet is 50 million.

**Design.** Rows of fixed size in anonymous mappings, in the order of insertion, with a hash index of 4-byte slots.

- *One undo log for all snapshots.* A flush, a root that is being hashed, the certified root that serves receipts and
  paged lists each need an old view. Copying pages on write was rejected on paper: uniform handoffs touch nearly every
  3 KiB page within seconds. An undo record is 57 bytes, and is shared by all open snapshots.
- *No periodic rewrite.* The first plan was deltas plus a rewrite of the table after 10 million changes. That is a 2.4 GB
  write every two minutes at capacity, on the disk that the log syncs to. Instead each flush also rewrites twice as many
  rows as changed, in page order, and old files are deleted once the sweep has passed them.
- *256 index shards with different spare capacity,* so that growth never rehashes the whole fleet at once.
- *The index and the tree are not stored.* The index has a random seed for each process, so that no member can choose
  colliding container numbers.

## Rows on the disk

**Problem.** At 50 million containers the table took 2.6 GB of every node's memory, and 7 to 9 s of a restart.

| Option | Result |
|---|---|
| Map a scratch file | Not built. Each scattered handoff dirties a page of 4 KiB, which is 16 MB/s of writeback. |
| Map the files privately | Not built. Written pages become anonymous, and uniform handoffs reach all of them in about ten minutes. |
| Move the rows to the state's tree | Not built. The commitment needs pages in the order of insertion, and a lookup there costs several reads. |
| **Read a page from the flush that last wrote it whole** | Chosen. It adds no file and no format. |

The first 256 MiB of rows stay as they were, so a smaller fleet pays nothing. Each later page has its keys, the location and checksum of its last whole copy,
and the rows that were used since. A committed flush moves the location, and drops those rows. The sweep therefore bounds the memory, and runs twice as fast for a large table.
A block's rows are read before it executes, one after another until a read is slow, and then 16 at once. A query reads the flushed page without the lane's lock.

A restart reads ranges of pages on all processors, and verifies the blocks' checksums. Before, it read one file after another, and also computed each one's SHA-256.

`go test ./internal/storage/state -run none -bench Fleet -benchtime 1x -fleet 50000000` ran on four cores of an idle machine, alternately, with uniform updates and a warm page cache.
The earlier code ran three times. The new code ran three times too, but the second run exceeded our timeout of 170 s, which the others nearly reached.

| | Before | After |
|---|---|---|
| Resident memory, MiB | 2,594 to 2,601 | 1,294 to 1,299 |
| Opening, s | 6.3 to 6.9 | 2.5 to 3.0 |
| Reading and replacing a row, µs | 0.41 to 0.45 | 3.1 |
| Its share of the tree, µs | 6.0 to 6.1 | 8.1 to 8.3 |
| Its share of a flush, µs | 1.4 | 0.8 |

So a uniform handoff costs 4.3 µs more at this size, or 1.7% of a core at 4,000 a second. `storage.container_table_memory = "3GiB"` avoids that.
A real node with 50 million registrations had 1.2 GB after its start, which took 3.5 to 9.9 s in seven runs, while other tests loaded its four cores.
We did not measure a cold page cache. A restart then reads 3 GB, and each first use of a page is one read.

**Wrong guesses.** The read of a page seemed to be the whole cost, but scattering the cached rows into it and gathering them again took nearly as long.
A single row is now inserted directly. And most of the tree's cost was not the page, but the 63 inner nodes above it, which are now hashed 16 at once.
Those two changes and the faster sweep were measured only together, and on different machines, so their separate gains are unknown.
