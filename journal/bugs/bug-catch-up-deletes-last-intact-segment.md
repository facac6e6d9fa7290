# A catch-up deleted the last intact copy of a segment

**Found by.** An independent model that tested the storage.

**Symptom.** A returning node had the only local copy of a segment whose archived object had a flipped bit. A minute after its
catch-up, no node could read those records.

**Cause.** The new ledger left archived segments out, and the old one was deleted once a single root matched. A repeated backup
removed its predecessor in the same way. Files that an interrupted copy had left were also accepted by name or header.

**Fix.** An old segment is deleted only after the new ledger has passed its checksums, or its object has been read from the store
and verified, bypassing the cached index. A hard link to the same file needs no check. A failed check starts a repair, which uses
the old segment. Leftover files are checked before they are reused. We rejected linking the old segments into the new ledger,
because that would not protect a backup. The cost is one read of each segment that the new ledger does not share with the old one.

The migration from 0.1.0 likewise deleted tables that no manifest listed. It now reports damage, which keeps them
(`TestPebbleTablesThatNoManifestListsAreKept`).

**Test.** `TestDiscardedSegmentStaysUntilItsObjectIsVerified`, `TestDiscardedSegmentStaysUntilItsReplacementIsIntact`,
`TestDamagedFilesOfAnInterruptedCopyAreReplaced`.
