# State commitments and joining from a snapshot

## Problem

A new company replayed the chain from the genesis, an estimated six days for a year, and counted toward n meanwhile. It
could not join at all once every founder had left. Nothing showed that a node's state had diverged.

## Decisions

**Points follow from the chain.** The end of a slot opens a point, every node hashes a snapshot of its state, and the
leader submits the result as a transaction. A slot of claims alone opens none, or an idle consortium would never rest.
While more than three points of one kind await certification, each further one doubles the interval, up to 32-fold.

**A node that differs repairs itself only if its company submitted the certified claim.** The first plan was to discard
the ledger at any mismatch. A fault that all of a company's nodes share would then have removed every copy of its
private chain at once. Such nodes pause their shared lane instead.

**The snapshot's digest covers 1 MiB chunks.** With one hash of the whole file, a false source would be found only at
the end, and could not be named if several had served parts.

**Snapshot files exist only while a company joins.** Writing one at every point would cost each node 4.4 GB every 70
minutes at 50 million containers. A superseded file stays while it is read. Without that, a download that takes longer
than the 10 minutes between two snapshots would never end.

**The earlier entries form a second chain on each node.** Filling them into the main chain would renumber its segments,
which copies, backups and archives name. The main chain keeps the right edge of the skipped tree, so proofs of new
entries need nothing older.

## Measurement

`scripts/measure-join MODE 4000000` on one 32-core machine, with four companies of one node at 44,000 writes a second.
The two modes ran alternately, and times count from the last approval.

| | Votes after | Has all entries after |
|---|---|---|
| Replay | 24.7, 21.0, 23.4 s | The same |
| Snapshot of 355 MB | 10.6, 12.0, 11.6 s | 20.2, 21.6, 21.5 s |

This chain has one entry for each container, which is the best case for a replay. A snapshot's cost depends on the fleet
alone. Extrapolated to 50 million containers it has 4.4 GB, and takes 2.5 minutes plus the transfer, which is 6 minutes
at 100 Mbit/s. Neither that size nor a wide-area link was measured. The replay ran at about 180,000 registrations a second.
