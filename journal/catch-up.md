# Copying a node's storage

## Problem

A node may be 300 million entries behind a log that is trimmed every few seconds, and must serve again in 5 minutes while
the company goes on.

## Design

Replaying entries would need them all in the log, and would execute each again. So the node copies files: the state and the
active segments from one node's snapshot, and the sealed segments, which are the same everywhere, from several.

A first sketch had two phases, segments and then state, to keep the snapshot fresh. That is not needed, because the company
log keeps accepting entries during the copy. The snapshot is released as soon as its few files are across.

Peers of one company only crash, so block checksums would be enough against a bad disk or link. The copy recomputes the
Merkle tree anyway, since a checksum cannot show that a well-formed segment is the right one. That is the copy's main cost,
and why it has four workers.

The same code repairs damage and makes backups. Repairing the active segment in place was dropped: its block offsets can
differ between nodes, while a new copy that hard-links the sealed segments is simple and moves little more.

## Measurements

One company of three nodes on one shared machine (32 cores, one disk, load average 55 to 80). The history was really
committed: private puts of 1 to 3 bytes over 100,000 keys, which take 7 bytes each on disk. One node was wiped and
started while `nerova bench --rate 11000 --handoff-fraction 0` ran, the largest company's share of the standard load. Each
size was run once, with no violation.

| Entries | Bytes moved | Start to voting | Restart after `kill -9` | Resident memory of the other two nodes |
|---|---|---|---|---|
| 3 million | 27 MB | 2.3 s | 1.0 s | 91 and 116 MiB |
| 30 million | 222 MB | 6.7 s | 2.9 s | 120 and 170 MiB |
| 300 million | 2,071 MB | 50.8 s | 1.0 s | 201 and 255 MiB |

The memory includes the state cache, which was still filling. These entries are tiny, so the copy ran at 44 MB/s, or 6.4
million verified entries a second. With the standard mix's 66 bytes an entry, 300 million are 20 GB, which is 95 s at the
default rate limit. That was not measured.

Live private p99 over 20 s, alternating runs without and with a catch-up: 15 and 67 ms, 43 and 155 ms, 10 and 42 ms. So the
50 ms limit was missed in two of three. Second by second, the worst figure came when the copy began (43 and 52 ms in two
more runs), when the source flushes and some 400 small state files are synced on the disk that all nodes share here. After
that it was 6 to 7 ms in some stretches and up to 38 ms in others, as the machine's other load varied. Separate disks were
not tried.

Random reads on the 300-million-entry chain, with the files in the page cache:

| Among the first | Median read | Median inclusion proof |
|---|---|---|
| 3 million | 53 µs | 0.66 ms |
| 30 million | 58 µs | 1.0 ms |
| 300 million | 157 µs | 1.4 ms |

The step in the last row is where 76 segments exceed the 32 that stay open, so a read also loads a segment's index. Opening
the storage took 20 ms, and the heap stayed at 10 MiB.

## Mistake

A local segment was reused if its index matched, and its header was checked only at the end. A damaged header therefore
failed every attempt in the same way. Reuse now checks the header too.

## The resulting procedure

- The node takes the state from one other node, and the segments from up to four at once. It asks the leader last, and skips a node that
  has not answered for a few seconds.
- It verifies each segment against the chain's Merkle root, and each state file against its SHA-256 digest.
- It does not transfer files that it already has. If either side stops, the copy later resumes.
- With an [archive](../docs/operate/storage.md#archive), it copies only the newest 2 GiB of each chain before it serves, and then fills its disk from the archive in
  the background. A catch-up also works while the archive is down.
- It stores new log entries meanwhile, so it never has to start again because the others have trimmed their logs.
