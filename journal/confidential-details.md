# Confidential details

**Problem.** Every member read every seal, trucker and reason for a hold. Details must be encrypted by default, one entry
must be disclosable with exactly one opening, and a handoff may take 80 stored bytes, or 96 with vessel, voyage and facility.

## Cipher

A prototype measured 111 stored bytes for AES-GCM with a separate 32-byte commitment, and 74 for a synthetic-IV
composition of HMAC and AES-CTR with a compact payload. We built the second. `TestConfidentialHandoffsStayWithinTheirStoredSize`
runs the real contract and chain on 36,000 handoffs, drawn uniformly from 50 million containers, with 360 group keys:

| Details | Stored bytes |
|---|---|
| Location, load and a 7-digit seal | 77.5 |
| Also an IMO number, a voyage and a facility of 5 characters each | 94.6 |

As plain text the second set takes 37 bytes and would pad to 48. Storing strings of digits as integers brings it to 29.
A vessel's name in place of its number can cost another 16 bytes. The prototype also stored links as distances and dropped
the holder from the output. Neither was needed, so outputs keep the layout of version 1.

## Publishing group keys

| Option | Outcome |
|---|---|
| A separate request that publishes the key first | Dropped on paper. The first write waits a round of consensus, and none can queue during an outage. |
| An extra transaction in the client's request | Dropped. It changes the request's count and positions. |
| A key id, with the grant in the contract's state | Dropped. A rejected transaction stores nothing, and the state would grow with each key. |
| The grant inside the first payload, later found by entry index | Chosen. The chain keeps rejected payloads too, and the contract knows nothing of keys. |

One trap: a retry can be answered with the entries that another node encrypted first. Taking the response's position as
the grant's would make all later entries of this node undecryptable, so the node reads the entry and compares the grant.

## Where the node reads state

A handoff names its receiver, so it is encrypted without any read. A movement's readers depend on the previous holder, and
reading that waits for the shared lane. Doing so on the connection's goroutine would hold up the private writes behind it.
One queue for the node would let a correction that reads the archive delay every handoff. Such requests therefore run in
the background, ordered by container.

A client's payload uses format 1 whenever that can express it, and the node converts it after taking the request's digest.
A request that is repeated after the upgrade thus still matches its first attempt.

## A node that missed the upgrade

The first build chose between plain text and encryption by the node's own epoch, so a company that was cut off during the
upgrade published its details afterwards. A lease on the last confirmation would leave a window of seconds. The node now
sends an empty batch after the request arrives, and decides once that is certified. It does so only while it has an
encryption key, so a consortium that has not begun to upgrade pays nothing.

## Readers who turn out not to be parties

The node took the holder that it knew for the other party of every operation. A movement with a mistyped number thus showed its trucker
to a stranger, and so did every other kind of rejected operation that we tried. A list of exceptions had already missed most of them. The node now runs
the contract on its own state, after the request's earlier operations, and takes the parties from that output.

Its state can lag, or the transfer before a gate-out can still be queued, and a wrong forecast would hide the gate-out from its carrier.
So a forecast rejection is repeated after an empty batch. During an outage the node leaves the doubtful reader out, because a sender can
disclose details later but cannot take them back. A transfer that commits in the one round after the empty batch still leaves a hold's
reason with the previous holder. The options for that were:

| Option | Outcome |
|---|---|
| A condition on the holder | Dropped on paper. A rejected entry keeps its ciphertext, so it closes nothing, and a hold must not fail because its container moves. |
| Block transfers while a hold is in flight | Dropped on paper. Any member's remark could then fail a handoff. |
| Commit first, and give the key to the holder in a second entry | Dropped on paper. The holder's feed would deliver every hold before its key. |
| Take the holder at a moment after the request arrived | Chosen. That company would have read the entry if it had waited one round with its transfer, so it learns nothing by the race. |

The first build did not keep even that. It took a state of up to 2 s ago for the present one, so a customs company that had just been cut
off encrypted for a company that had given the container away before the request.

## Cost to the main job

We compared 9 x 5 nodes on one 32-core machine with a build that has no preparation, encryption, scope check or recorded credential.
That build executes its public handoffs on the direct path too. The builds ran in turn, three times each, for 7 to 10 s.

| Standard mix | Without | With | With, and the history check of each handoff |
|---|---|---|---|
| Thousand writes/s committed, of 900 offered | 566, 687, 703 | 623, 631, 732 | 625, 634, 708 (events 30 minutes old) |
| The same, before the history check was made cheaper | 469, 642, 809 | | 576, 637, 696 |
| Cores at 400,000/s, also before | 21.3, 21.8, 21.7 | | 22.7, 23.4, 23.3 |
| Private and handoff p99 in ms in the quietest of those runs | 37, 98 | | 57, 156 |

The medians show a cost of 8% in throughput and 7% in cores, but the runs of one build differ by more than that. We did not search for
the highest rate within the latency limits. Events that were 30 minutes old took 22.7, 22.6 and 23.4 cores at 400,000/s, as many as
new ones. Importing 10,000 discharges took 0.57 to 0.64 s.
