# Repair that never makes things worse

## Problem

One flipped bit on each of two nodes, in different blocks of the active segment, stopped a company of three whose third disk was
being replaced. Each node took its own damage as the end of its whole ledger, although every block was intact somewhere. A newer
Pebble format counted as damage, and an unreadable sector did not.

## Segments

Nodes agree on which entries a block holds, but not on its bytes, so a repair cannot copy byte ranges. One routine now builds a
segment from any number of streams. It searches each for blocks with a valid checksum, takes the first that starts at the next index,
and recomputes the Merkle root. A stream is opened only when the earlier ones have a gap. Catch-up, repair and refilling from the
archive all use it.

A request for single blocks would transfer less, but the source would need an intact index to find them. A segment is about 40 MB.

For the active segment, the first plan was to stop the node and repair it offline. Two damaged nodes of three would then
pause the company, and a node without a source would never start. So the chain now opens with a range that it cannot read, goes on
appending, and swaps its file when the repair is verified. At open we do not search for blocks after the damage, because nothing
could verify them then, and a record's value can imitate a block.

## State

State files differ between nodes, since each flushes at its own times.

| Option | Result |
|---|---|
| Fetch the damaged key range from a peer | The peer is at another log index. |
| Execute the chains again | It loses the request ids, and takes days after a year. |
| **XOR parity in each file** | 0.9% more bytes. It restores 16 KiB in a row of each 2 MiB, on a company of one node too. |

A receiver applies the same parity, so a damaged source is still usable. The first two options came back later, combined, as the last resort.

## When an old ledger is deleted

Installing a copy used to delete the old ledger, and a second discard deleted the smaller of two. A ledger is now deleted only when the
current one has flushed a private chain with the same root at the old size. If the root differs, an operator decides. This also covers a
diverged node that was so far behind that it got a copy before any digest was compared, and a backup of a company that was later restored.

## A state file lost on every node

We assumed that parity and one intact node were enough for the state. Deleting one file on each node then halted a company,
although one node still had the file that the others lacked. When no node offers a snapshot, a node now uses its own discarded
manifest, and asks for each missing file by its digest. That was still not enough, because nodes under load never have the same files.

## Rebuilding the state

We had rejected a rebuild because the chains hold neither request ids, queued transactions nor votes. Two thirds of that was wrong: the
queue and the votes are in the manifest, which is stored twice. So a node can rebuild exactly its own last flush, and replay its log from there.

| Option | Verdict |
|---|---|
| Rows by key range from a peer, for all keyspaces | Wrong for rows that change: a peer at a later index has overwritten the value that the replay needs. |
| Flush all nodes at the same indexes, so that their files are equal | All nodes would flush and merge at once, and merges depend on timing and free space. |
| Put request ids in the private chain | It changes the entry format, and keeps for good what expires in a day. |
| **Chains for the contracts' rows, peers for the rest** | Built. An id's row never changes between its outcome and its expiry, so a peer at any index has the right one. |

The hard part is to know that no id is missing, since a missing one lets a retry run twice. A run holds consecutive flushes, so the chain
indexes in the runs before and after a damaged block bound when its rows were written. Each loss is thus a key range times a period. The
node intersects those of all sources. If something is left, it checks that each transaction of that period belongs to a recovered id.

A test damages random tables on three nodes, and compares with an oracle that knows the original rows. In 100 seeds no rebuild differed
from the original. Without expired ids, a node succeeded exactly when every row had a copy. With them, 9 of 30 seeds had a node that refused
although nothing was lost: a transaction without an id may have an expired one. Entry times could tell, but only with right clocks, so
the node refuses. It takes damage to the node's oldest table of ids, and the same on each peer that has not expired more ids than it has.

One node's success is enough, since the others copy it. In 60 such seeds, 13 had a needless refusal, never by the node with the latest
flush. In 5 of them no node succeeded, because that latest node had really lost ids.

| Further proof | Seeds with a needless refusal, of 60 |
|---|---|
| An expired row that is not purged yet explains all earlier entries | 11. Dated and undated ids expire at different times, which leaves entries unexplained. |
| A peer's run has an id that has expired here, and one that is live there, so that peer has purged nothing in between | 6, and 2 in which no node succeeded. Chosen. |
| Both | 7. Tables differ slightly between runs. |

The rest needed a stored count of ids for each expiry bucket, because nothing else shows that a lost block held only expired ids. The
recovered ids are a subset of the true ones, so equal totals prove that none is missing. Of 300 seeds, half of them with expired ids, 19 had a
needless refusal without the counts, and none with them. A write increments one counter, and a flush stores a few bytes for each bucket.

- The counts stay out of the digest, because nodes start counting at different indexes. They are stored only once every node can read them.
- Counting the old ids at the upgrade would scan them all. The counts instead record the sizes at which they start, and the earlier proof
  covers the time before. Dated ids no longer need it after one window. Undated ones do, since those of shared requests never expire.
- Clients choose the dates of their ids, so the list of buckets has a limit. Beyond it an id is counted in a later bucket. A count that is
  too high only falls back to the earlier proof, which also covers a restore that forgot ids.

A rebuild after a completed skip to a snapshot passed its first test. One from a flush during the snapshot's load failed: the private chain
names shared entries that are neither in the shared chain nor in the spool. The rebuild now reads them from the other companies.

A private entry does not store its generation, and the first rebuild replayed it as generation 0. No company that had ever been
restored could therefore rebuild its records. Tables have no footer, so a lost manifest made them unreadable. A footer would change
the table format, whereas a spare manifest file costs one more sync for each commit.

The rebuild starts from the genesis entry, and starts again if the node restarts. Its time on a large ledger has not been measured.

## A ledger that an offline recovery has abandoned

A test confirmed that restoring such a ledger leaves the company as stuck as before. Truncating only its shared chain is unsafe: weave entries,
holder conditions and linked writes in the private chain depend on the abandoned entries, so audits and rebuilds would fail. Truncating
both chains would lose the later private writes, and needs metadata of a time that no flush has recorded. `--records-only` therefore
starts from the genesis in a new generation, and writes the current records again. It retires the keys of all earlier epochs, or the
company would take its own old batches for a rollback.

## Hung sources

The 120 s came from the time that a source is given for its flush. A shorter timeout would fail on slow disks, so the client asks the next source
after 2 s and takes the first answer. A download that stalls for 3 s moves on, and that time doubles after each failed attempt.

## The archive

- An unmounted mount point and a new archive are both empty directories. No check can tell them apart, so the operator creates a marker file.
- The check that the previous segment is archived read the object, which an offline storage class refuses. It now asks only for the size.
- A read took five requests: size, header, last chunk, index and block. The node now keeps the encrypted first and last bytes
  of each object, and a read takes one. A new object format could have done with two and no local files, but not for 0.1.0's objects.
- Segments are uploaded when they are sealed, not when the disk is full. Otherwise a new node copies all of `local_size`.
