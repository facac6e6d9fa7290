# Bookings: increments, history and a feed

A booking service that reads a voyage, lowers its free slots and writes it back under a version condition made 24,500
bookings a second over 5,000 voyages and 714 over four, with 200 clients. Each success cost 36 conflicts, and each
conflict stayed in the ledger.

## Where an increment finds the old value

The state holds only the index of a record's last entry, and the value stays in the chain. An increment needs the value
while it is applied.

| Option | Result |
|---|---|
| Read the old entry during apply | An archived record would stop the private lane for a request to the archive, and for the whole of an outage. It remains only as the fallback when a put overtakes the request. |
| Keep all values in the state | Every put would be stored twice and merged repeatedly, to serve the few records that are counters. |
| A separate kind of counter | A JSON record that a put wrote could not be incremented, and lists and exports would need a second path. |
| **The row holds the value after an increment, and the first increment carries a copy** | Chosen. |

The node that receives a request attaches the copy (`AttachBases`), off the lane. The copy names its version, so apply
ignores a stale one. The entry's output holds the new value, which lets a history or a feed show each version from one
entry. That repetition is why the incremented values of a transaction are limited to 16 KiB.

`BenchmarkBookings` in `test/e2e` runs 200 clients against five nodes. In three runs on an idle 32-core machine, it made
25,600-31,400 bookings a second over four voyages, and 22,500-28,600 over 5,000.

## How a key's versions are found

| Option | Result |
|---|---|
| Each entry names the key's previous version | Every blind put would need a read of the state, and entries of 0.1.0 have no such link. A read at a past position walks all later versions. |
| Apply writes one more row for each version | It doubles the rows on the write path, and 0.1.0's entries would still need a backfill. |
| A filter of keys in each segment | A query costs in proportion to the age of the ledger, and reads the archive for each false match. |
| **An index that is derived from the chain in the background** | Chosen. One mechanism serves old and new entries, and the write path is unchanged. |

If the index were built only when a query asks for it, the first query of an old ledger would scan the whole
archive. So a node indexes at most 16,000 entries a second in the background, which is above a company's sustained load
and a small share of a core at saturation, and a query indexes whatever remains. `storage.index_history_on_demand` turns
the background work off for a company that never asks for history.

We ran the standard mix at 200,000 writes a second on 45 nodes of one 32-core machine, three times for 10 s each way:

| Background indexing | Cores of all nodes | Private p99 |
|---|---|---|
| Off | 17.5-18.2 | 22-30 ms |
| In one step each second | 17.7-18.0 | 40-45 ms |

The likely cause of the latency is that all nodes took their step at about the same time. A node now takes ten small steps a
second. That change has not been measured.

## The feed

A list returns the position that it was read at, and the feed continues from a position. It is a long poll and not a
stream, so that it works through REST and proxies, and fails over between nodes like any other read.
