# Finding a node that differs, and repairing a log

## Problem

Four faults in 0.1.0 had one cause: a node trusted terms and indexes as proof of contents. A node restored alone outvoted the
healthy majority, by design of the restored terms. A log of another consortium was "verified". A node that returned after two
disks had been rolled back served other entries. A disk from the time of a single voter elected itself.

## Digests

| Option | Verdict |
|---|---|
| A random id for each log | Catches the foreign log, but not a fork of the same log. |
| A table of where each term began | Cheap, and survives trimming. Under Paxos a value's ballot differs between replicas, so it gives false alarms. |
| The leader logs its state digest, and followers compare | Cannot tell that the leader is the wrong one, and an idle company compares nothing. |
| **A running digest with each entry, and a vote on the state digest in heartbeats** | Built. |

The log digest is xxHash64: the company's nodes are not adversaries, and SHA-256 would cost several times as much for each byte. It is
stored in the entry's record. Computing it at each start would read the whole log twice, and could not pass a damaged entry.

Logs of 0.1.0 are trimmed to a different index on each node, so their digests have no common start. The digest is therefore zero until a
*seed* entry with random data. New logs start the same way, which leaves one code path.

A node is rebuilt only on the word of a majority. Two nodes of three that differ both stop answering. Letting the leader win was
rejected, because a wrong ledger would then overwrite the right one.

A node that is behind the leader's trim point shares no index with it, so no digest can be compared before its state is replaced. Only
the state copy can see that case.

## Damaged entries

A log with one flipped bit was discarded whole, so two such nodes of three stopped the company. The write-ahead log now skips invalid
frames. What they held is unknown, and might have been a vote or a truncation, so every frame repeats the hard state with the commit
index, mostly inside its padding. The damaged range then runs from the commit index before the gap to the first entry after it. If it is
committed, any node's committed entries are right, and the digest checks them.

Copied entries stay in memory. Writing them would have needed a record that redefines an old index, and the next flush makes them
unnecessary. Uncommitted entries are not repaired: under Paxos the same index and term prove too little about the entries before them.

The last frame cannot be told from a torn write, and after a clean stop it held the last acknowledged entry. An idle log now gets one more frame.
On a disk of 4 s a sync, those frames stretched an election to 28 s, so their delay follows the sync time.

## The sole voter

For two or more voters, a majority plus one always includes a node that knows the next membership; the test covers every growth from 1 to 6
nodes to at most 7. One voter has no "plus one". Only something outside the data directory can say that the company has grown, and the
configuration file is the only such thing that a node has.
