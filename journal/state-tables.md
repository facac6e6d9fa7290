# Own tables in place of Pebble

## Problem

A new record key or request id must be looked up before it is written. With Pebble that cost 48 µs at 132 million rows, and
240 µs to 1.1 ms with caches scaled to a day's age: its `Get` ignores the filters of the last level, and the other filters share
an evicting cache with the rows. Expiring an id wrote 300 to 500 bytes. A copy of the state could be verified only by reading every
row. We also parsed Pebble's manifest to tell damage from a torn write, and reported failed syncs to it as successes, because it
otherwise ends the process.

We used little of Pebble: no log, no memory table, no batches, no snapshots. Every flush was an ingestion of sorted tables.
