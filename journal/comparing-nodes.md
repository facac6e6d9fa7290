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

### Cost and time to detection

In profiles of the three nodes of the busiest company, at 220,000 writes a second offered to the sandbox, both digests and the comparison
took 0.13 s of 22.1 s, or 0.6%. At 60,000 a second, all uses of xxHash together took 0.8%.

`TestUndeclaredDifferenceEndsTheNodesAnswers` polls a node that runs other contract code. Each cell is five runs on a busy machine.

| Time with wrong answers | Idle | 25,000 puts a second |
|---|---|---|
| Private contract, on the leader | 2-88 ms | 25-102 ms |
| Private contract, on a follower | 102-173 ms | 94-186 ms |
| Shared contract, on either | none | none |

Closing the private window would mean holding each answer and read after a custom contract until a comparison has ended. That adds two
round trips to a write of one, so it was not built. A declared version closes it at no cost.

## A company that is rolled back

At first the nodes exited, and the operator moved a ledger aside, wiped every node and restored each. A new generation needs none of
that: the nodes agree with each other, so one log record can open it and retire the keys.

The leader could propose that record by itself, since other companies remember the used generations. We kept one command, because the
right disks or a newer backup may exist, and only an operator can decide that acknowledged writes are lost.

Finding the lost batch was a race with signing. With three of four companies rolled back, and the fourth 600 ms away, the three
committed new shared writes in the lost slots and never noticed. So a restarted company now withholds signatures until it has caught up.

| Option | Result |
|---|---|
| Start the agent without its key | The others would replace such a proposer, also at the first start of a consortium. |
| Wait only for a quorum's reports | The rolled-back companies are that quorum. |
| Wait for all reports | One silent company stops everybody after a restart. |
| Drop signed messages until all have reported, or a quorum has for 2 s | Chosen. A node that has applied a slot dated after its start skips this, so a failover under load costs nothing. |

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
