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
