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
manifest, and asks for each missing file by its digest. That was still not enough, because nodes under load never have the same files,
so a node now also [rebuilds its state](bugs/bug-state-file-lost-on-every-node.md).

## Hung sources

The 120 s came from the time that a source is given for its flush. A shorter timeout would fail on slow disks, so the client asks the next source
after 2 s and takes the first answer. A download that stalls for 3 s moves on, and that time doubles after each failed attempt.

## The archive

- An unmounted mount point and a new archive are both empty directories. No check can tell them apart, so the operator creates a marker file.
- The check that the previous segment is archived read the object, which an offline storage class refuses. It now asks only for the size.
- A read took five requests: size, header, last chunk, index and block. The node now keeps the encrypted first and last bytes
  of each object, and a read takes one. A new object format could have done with two and no local files, but not for 0.1.0's objects.
- Segments are uploaded when they are sealed, not when the disk is full. Otherwise a new node copies all of `local_size`.

## The sources of a rebuilt state

| Lost part | Where the node takes it from |
|---|---|
| Records, containers and other rows of contracts | It executes its chains again, the archived segments included. |
| Request ids and retired signing keys | It merges the intact blocks of all nodes' tables. |
| Shared transactions that were ordered, but that it had not executed yet | It takes them from another node's state or shared chain. |
| Filters, and the index of record histories | It builds them again in the background. |

A node derives a lost catalog from its segments, or takes it from any node. A block of `history/` can also come from another company. If the file that records
the end of `history/` is lost, the node keeps that directory as `history-discarded/` until it has copied the entries again.
