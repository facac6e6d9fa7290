# Participants as rows of the shared state

## Problem

Every company that wrote had to vote, and each change of members started an epoch, whose configuration goes into every later receipt. A thousand members need
an identity that changes without an epoch, shares ids, names, keys and prefixes with the voters, and costs nothing per slot.

## Where the rows live

| Option | Result |
|---|---|
| In the configuration | Rejected on paper: 0.9 MB for 1,000 members in each epoch's entry, and so in each receipt. |
| Keys of the governance contract | Rejected on paper. A handoff needs names, ids and prefixes, so it would gain several state reads. About 100 call sites that take a `*Config`, many on other goroutines, would need a state reader too. |
| **An immutable table that hangs off the `Config`** | Built. `Config.Encode` omits it. The lane's position stores it, so flushes, snapshots and their commitments have it; a marker holds only the changed rows. |

A lookup is one map or slice access. A change rebuilds the indexes, in time linear in the table. The price is a copy of the table in each flush's metadata, and
that two `Config`s of one epoch can differ. Three places had assumed otherwise: group keys, the approval of a restore, and the configuration in an abandoned state.
A fourth asked an epoch's configuration whether an annulled holder had been removed, which is now a flag in the output.

`BenchmarkSlotWithAttachments`, 8 attachments in a slot, three runs on a saturated machine:

| Participants | µs for each slot | Allocations |
|---|---|---|
| 8 | 424, 409, 430 | 104 |
| 1,000 | 428, 409, 413 | 103 |

A transaction holds about 80 member files, so the command sends several proposals in one request. 1,000 files took 13 proposals and 0.4 to 0.6 s at each voter.

## The table in a file

Both lanes' metadata held the table, and the manifest has four copies, which every flush and merge writes. With 2,000 rows of 690 bytes, one run on an in-memory file system:

| Option | Manifest bytes of a flush | Time | Result |
|---|---|---|---|
| In the metadata | 11,059,200 | 86 ms | Replaced. |
| Compressed | | | Rejected on paper: keys and certificates are most of a row. |
| A state row for each participant | | | Rejected on paper. It would write one row for each change, but the log lane needs up to three tables at once: its epoch's, its marker's and its last skip's. |
| **An attachment that is named by its digest** | 49,152 | 1.5 ms; 12 ms after a change | Built. A change writes the table once in each lane. |

The obstacle had been a rebuild that has only the manifest and the chains. It replays the shared chain anyway, so it now offers the table after each slot to the
references that lack one, and fails if a digest stays unmatched. If the log lane's marker is ahead of the shared lane's flush, it executes the spooled blocks up to there.

The wrong guess was that only the replica flushes a lane. A rebuild, a rewind and a test's helper flush with the stored metadata, and so dropped the attachment that it names.

## Other decisions

- **A row's version is the index of the entry that changed it.** It never repeats, and tells a relay up to where to serve a removed participant. Rows are never deleted.
- **A quota's debt is kept in cost, not in time.** A replay sees transactions, not batches, and a debt in time would round differently for the parts than for their sum.
  Only active contracts that have opted in price a batch, because nodes may differ in the others.
- **A new encryption key waits for the voters' readiness statements**, as a voter's does. Leases then cover participants. Otherwise each confidential handoff to
  one would first need a round of consensus.
- **A new voter catches up as a participant,** so rule version 4 has no non-voting members. That exposed a removed voter which never learned of its return
  as a participant: its frames took the link, where it gets no entry after the removal.
- **Each epoch starts with a snapshot** once there are rows, because a promoted company has none to serve. An uncertified one is repeated after ten minutes.
- **Nodes search the rows of all members only after a change.** Pending disclosures and report agreements have a row with the last write, and disclosures a common bitmap.
  The scan for pending disclosures had taken 4.5% of a participant's processor time.
- **An admission within ten minutes of a snapshot opens none.** A deferred one would never come on an idle chain. Voters keep the last one, and the participant follows from there.
- **All group agreements of a receiver share one row**, so a handoff reads one further row, whatever the giver's roles. The most specific statement wins.

## Repair without a claim

A node whose shared state differs from the certified one may discard it only if an intact copy exists. The evidence was the company's own claim on the chain.
A participant submits none, so its node paused and stayed paused. So did a voter's leader, whose own wrong claim was the company's. Real processes showed both.

| Option | Result |
|---|---|
| Participants submit claims that do not count | Rejected on paper: 1,000 entries for each point, and a corrupt leader still stays paused. |
| The leader writes its claim to the company log | Rejected on paper: a new stored record, again for the leader's state alone. |
| **The paused node queries its peers every second** | Built for voters too, in place of the claim. A peer confirms if it matched that point or a later one. One intact node of three suffices. |

The node now pauses at once, where it waited up to 3 s for the claim. A peer that has restarted since the point may have no digest, and then confirms at the next point.

## What the tests missed

The in-memory tests passed while, on real processes, a promotion never became ready: its probes used the voters' listener. Following the manual by hand then
showed an idle participant sending a rejected commitment claim every second.
