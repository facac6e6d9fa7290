# Skipping to a snapshot

## Problem

Only a new company could start from a certified snapshot. A member that was offline for a month, or was restored from an
old backup, replayed ten billion entries before it signed a checkpoint again. Unlike a new company, it has a private
chain, pending requests, stored votes, and clients whose private writes must go on.

## Decisions

**A record in the company log, not an offline command.** A command would stop private writes, and would need every node
stopped at the same log index. The skip record is a marker for many slots. The log lane applies it at once, and each
node's shared lane is paused until that node has loaded the snapshot. That pause follows from two stored positions, so a
crash needs no recovery code.

**The snapshot overwrites the state in place.** A second table would double the memory. The container table never moves
or deletes a row, so writing all rows in order turns any earlier table into the certified one, and so does writing them
again. A flush in the middle is therefore safe, and the company log is trimmed meanwhile.

**Pending requests are settled afterwards.** The first plan put their outcomes in the skip record. But a batch is
ordered whenever a proposer includes it, which may be anywhere in the skipped entries, and nothing indexes it. The vote
would then wait for a scan. The batches stay in the outbox instead, while the leader searches from both ends. In the
worst case an outcome takes as long as a replay did, and its linked writes follow those of newer requests.

**One scan does precede the skip.** A replay finds a rollback by meeting a batch that the company's log lacks. A skip
compares batch numbers, but those do not say which key signed, and a restored company expects unknown batches of its
retired key. So if the key has changed, the leader looks for any batch since that change. The range is empty for the
snapshot that the change itself opens.

**Every node keeps the same segments.** A node's shared lane can be anywhere behind the log when it applies the record.
It appends verified entries up to one past the leader's size, and seals its segment there. The extra entry means that no
flushed segment is ever rewritten.

**A node that misses the snapshot copies a ledger.** Reporting its ledger as damaged would have done that with no new
code, but several nodes could then discard theirs at once. It serves private writes until the copy is complete.

## Where snapshots come from

Writing a file at every point would cost every node that disk space and I/O for a rare event. Nodes write one while
another member has missed 16 table claims in a row, which needs no new rule. That misses a company that was healthy until
its restore, which would wait up to 70 minutes for the next point. It always needs a new signing key, so rule version 3
opens a point at that change. A transaction that requests a point was rejected: one faulty member could then keep every
node hashing and writing.

The leader pauses its replay only for a snapshot that f + 1 companies offer. A liar could otherwise offer a true manifest
of a snapshot that no honest company has, and serve it slowly.

## Measurement

Eight companies had one 3-core machine each, and the ninth had three 4-core machines, on a local network. The ledger had 50 million containers and
75 million entries, and took 40,000 writes a second. The ninth company and two sources archived to SeaweedFS. One source had
a false byte in every chunk of its snapshot. Each case ran once.

| | 24 million entries behind | New |
|---|---|---|
| Download of 4.3 GB | 22 s | |
| Load on the first node | 66 s | 193 s, with the download |
| Replay of the 8 million later entries | 31 s | |
| Caught up and voting | 129 s after the start of its processes | 247 s after the last approval |
| Last node has loaded | After 155 s | |
| Peak memory of a node | 3.7 to 3.9 GiB | 3.5 GiB |

The lagging company took 4,400 private writes a second meanwhile. None failed, and the longest pause was 289 ms. Their p99 was 112 ms
against about 28 ms before, and 270 ms in the worst 10 s. Its two followers stopped serving three times in all, because their log lanes lagged
while they were both loading and queueing replayed blocks.

The new company voted while its two followers were still copying from the first node. Both companies were stopped about 110 s after their load, so the time to fetch the
skipped entries is unknown.

The first loader deleted all rows outside the table and wrote the snapshot's. Each container has such a row, so it now
writes only the differences. Chunks are also compressed between companies. Neither change was measured by itself, and neither was a wide-area link.

## What still grows

The snapshot grew by 9 MB over 8 million entries, which matches the 100,000 containers registered meanwhile. Handoffs add nothing. But custody keeps a row for
each late movement, late transfer, withdrawn entry and correction, since a proof cannot show that no later entry changed an earlier one. At an estimated
30 to 100 bytes a row, one such event in a thousand adds 4 to 13 GB a year. Expiring those rows would limit the age of a correction.
