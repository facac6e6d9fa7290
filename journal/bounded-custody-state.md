# Custody state that depends only on the fleet

**Problem.** Each automatic disclosure left its wrapped key in every node's shared state for good: 113 bytes, 1,481 times a second under the aged mix, or 15 GB a day.
Each correction, retraction, late movement and requested disclosure left a row too. Rule version 6 bounds all of them.

## Automatic disclosures

The key stays only in its entry, which is part of the container's history. The question is how the recipient gets from an entry to that later one.

| Option | Verdict |
|---|---|
| Walk the history back from its head | Always right, but a container gains about 5,000 entries a year, so a feed over old entries is quadratic. |
| A local index alone | A company that skips to a snapshot, or joins from one, would lack it until it had read every skipped entry. |
| Name the recipient in the entry's output | It would spare the marker below, but adds bytes to 37% of all handoffs, and old entries lack it. |
| **A local index, and the walk for what the node has skipped** | Chosen. The index is exact from the last loaded snapshot on. |

The [index](../internal/company/disclosureindex/disclosureindex.go) has about 18 bytes for each disclosure to the company itself, and no key. The shared lane writes it, so a crash, a rewind and a rebuild treat it like the state.
A *marker* in the shared state says that a company has ever received such a key for a prefix. Without it, a feed would search the index, or walk a history, for every foreign entry.
It costs a feed one read of the state for each such entry, where a bitmap took one for 1,024; that was not timed.
A marker for each container would have taken 750 MB for 25 million of them.

A node that prepares a correction reads the earlier disclosures from the history, which it reads anyway to find the earlier corrections. The contract no longer knows that a sender has disclosed
an entry automatically, so the sender's node marks a repetition, and one that races with the first commits. The disclosure of an excess remark joins the list of excess remarks, since no walk would find it otherwise.

**Old rows.** A transaction cannot scan. A scan by the host at the end of a slot would sort all unflushed rows, also during a catch-up. So each recipient's leader lists its own rows, and deletes 16 at a time with the operation `prune`,
within a tenth of its quota. A false list harms only its sender, and the same entry fills the index. The rows of a removed company, of excess remarks and of old edits stay, and no longer grow.

## The edit horizon

A queue holds the key of each new row that describes an entry. Each addition deletes up to two rows that are older than 548 days, and raises the last *closed* entry to the ones that they describe.
A closed entry takes no correction, retraction or late movement, except that a container's latest transfer can always be corrected. It can still be disclosed, and a recipient whose row has expired finds the key in the history.

| Rejected | Why |
|---|---|
| One row for each container | A holder could make it, and so each write of it, as long as it likes. |
| A voter proves an old entry's time, and all before it close | A shared time that is years ahead for one minute would close the whole ledger for good. With the queue, it expires two rows for each edit of that minute. |

An ordinary handoff reads none of these rows. In the age test, whose horizon is one second, the rows of disclosures, bitmaps, late movements, corrections and retractions level off, and so does the join snapshot.

## Late disclosures under load

The leader sent one request of at most about 480 disclosures, and waited for its outcome before the next. A disclosure thus waited for the round of the previous request, and for those of up to two more parts of its own scan.
With rounds of one second that exceeds the 3 s for which a read waits. A voter now keeps up to 8 requests in flight, and scans again after 250 ms.

With 600 remarks a second among four voters 150 ms apart, whose commit took 0.8 s, a disclosure followed after a median of 1.2-1.3 s with one request in flight, and 0.6-0.7 s with 8. The slowest took 1.9-2.5 s and 1.7-1.8 s
(three alternating pairs, on four busy cores). The failure of the aged benchmark itself was not reproduced.
