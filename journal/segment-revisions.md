# Segment revisions

## Problem

A sealed segment was immutable, and its root was the only check of a copy. So nothing could be erased, and any repair, copy or upload would
have undone an erasure, since the original matches the same root.

## Design

A revision replaces entries with their leaf hashes, and optionally a redacted copy. It keeps the segment's and the blocks' boundaries, so every root and proof stays the same.
Its digest covers each redacted entry's index, leaf hash and copy, and depends on neither the codec nor the blocks.

1. The leader calls `Chain.PlanRevision`, which reads the segment and changes nothing, and proposes `replica.EncodeRevisionRecord`.
2. Apply calls `CommitRevision`, which reads no file. From then on reads apply the plan to each block that they decode, repairs apply it before they store a block,
   and each mark holds it, so it is in every flush, copy and backup.
3. After a flush, package `reviser` rewrites the local file. The rewrite is a repair whose only copy is the old file.
4. The leader uploads and verifies the object, and then erases each version of its predecessors. The other nodes wait until they see it.
5. Each node writes the revision to its catalog, and drops the plan. From then on it refuses earlier revisions.

| Question | Options | Choice |
|---|---|---|
| What does the log carry? | Only the digest, and the nodes fetch the file: without an archive, a wiped leader has had the only copy. The redactions. | The redactions, up to 1 MiB. A range takes a few bytes, so retention can redact a whole segment. |
| When is the object uploaded? | Before the commit: an outage stops every revision, and an object need not be committed. After it. | After it. So each archived revision is a committed one, and a lagging or restored node may adopt it. |
| Where does a file name its revision? | In the header or the trailer: a repair takes single blocks from files that have lost both. In each block. | In each block, for 40 bytes. A revision therefore encodes every block again, which also drops the unreferenced bytes of precompressed blocks. |
| Where does the catalog keep it? | Longer records: every backup and discarded ledger would need a migration. A second file, whose absence means revision 0: its loss would go unnoticed. | A second file, and a flag in the catalog record. Either loss is damage, and is repaired from the other file, the segment or another node. |
| What does an old base backup name? | An object that is gone. | The catalog's revision is a minimum. The archive serves a later one in its place, and a restore adopts all of them. |
| How does a reader learn of a redaction? | A special entry kind: an unsalted reader would hash it, or decode the copy as the original. An error. | `Get` and `Read` return `ErrRedacted`, which is not damage. Only `ReadWithRedacted` returns copies, through a second callback. |

An upload lists the later revisions before and after its `Put`. The publisher uploads and then erases, so one of the two sees the other's object.

## Cost

One segment of 128 MiB had 1.1 million synthetic bookings in 20.0 MB. Three revisions of one entry each, on a busy machine and without the budget, took 0.18 to 0.20 s for the plan,
under 7 µs for the commit, and 0.70 to 0.80 s for the rewrite and its check. The file grew by 0.8%. The budget is charged for the uncompressed bytes, since the
compressed ones stood for a small part of that time.

## What went wrong

- Repairs first took exactly the committed revision. The seeded test then failed to replace a wiped node: its source's snapshot preceded a revision that every file already had.
  A repair that fails now tries the latest revision that it has seen.
- A node that installed a copy skipped the revision, and kept the end of the old object in `archive-cache` (22 of 300 seeds). It now compares that cache with each catalog that it opens.
- A follower first waited until the predecessor was gone. After a late upload it would have waited for good, because the leader had finished. It now verifies the revision and erases the predecessor itself.

## Limits

- Until a node has completed a revision, it may keep or copy a *damaged* file of the predecessor, whose entries stay hidden. A segment with a block that no copy has
  cannot be revised, because no root would verify the result. Its plan stays pending, and the status names it.
- A node that uploads late leaves the original in the archive, if its second listing fails and it is then wiped or installs a copy. No node that has completed the revision reads it.
- A directory archive lists the chain's whole directory for each erasure, and `revised/` twice for each upload.

## What a purge must still do

Nothing proposes a revision yet. These are the parts that do not know of them.

**Before it proposes one**
- Seal the active segment, and wait for a flush. Only a sealed, flushed segment can be planned. Batch the keys, since each revision rewrites the segment on every node.
- Wait until no replay can read the entry. Apply reads increment bases and values from the chain, and `ErrRedacted` stops it. A lagging or restored node can see a
  revision *before* its record, through the archive or a repair. So every node's flush and every retained base backup must follow the purge entry.
- Wait until `keyindex` has indexed the segment on every node, or make it use `ReadWithRedacted`.
- Revise the segments that have a *retry* of the request too, without redactions. Their precompressed blocks hold its bytes, and no index lists them.
- Check that the revision has taken effect. Of two plans with one number, apply ignores the second.

**Readers that stop at `ErrRedacted`:** the record, history, entry and watch queries and receipts; `keyindex`; `replica`'s `rebuild_requests.go`, `rebuild_contracts.go`,
`cold_sources.go`, `rewind.go`, `weave_search.go` and `lost_undated_ids.go` (which ignores the error); `continuous/restore_end.go`; and the audit. `Chain.Rewind` cannot end inside
a segment with a redacted entry. `SalvageEntries` omits such entries. Redact only entries of kind `KindPrivate`, or keep what these readers need in the copy.

**The audit** must take leaf hashes from `ReadWithRedacted`, count them, and require a purge or retention entry for each. The digest is only in the log and the catalog, so the purge must put
each revision's digest on the chain. A cold checkpoint is an index, and survives. A cold table is revised from the chain, so it must follow the segment.

**Copies that a revision leaves**
- The company log: its files, retired and recycled ones, the `frame-copies` ring, and the archived log. A revision's record has the redacted copies, which a later purge may have to erase.
- Manifests and `manifest-copy`: the mark has the last partial block, and the plans with their copies. The metadata has linked writes and held rows.
- State tables with their parity, cold tables and catalogs, and `archive-cache/cold`.
- `truncated-blocks`, `incoming`, `discarded-N` and `diverged-N`, which can be hard links to the old file. No repair takes their blocks, but they stay until they are removed.
- Base backups, with their copy of the active segment; the archive's damaged copies; objects of another timeline, whose root or digest differs; and directory backups.
- S3 versions of all those objects: `Store.Delete` keeps them, and `Store.Erase` does not.
- Unkeyed request digests, in entries of kind 11.

**Completion** needs `HasPendingRevisions` to be false on every member and read replica, and then one more `ConfirmRevision`, for a late upload.

**A restore** adopts the archive's revisions, but its state can be older than the purge, and then names redacted entries. It must apply the purge list. That list is also the only protection
if there is no archive, if the archive is down during the restore, or if it has lost the revised object, which a restore then rebuilds from the log as the original.
