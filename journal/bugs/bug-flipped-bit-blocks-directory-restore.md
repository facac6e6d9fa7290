# One flipped bit in a chain made a backup or a surviving ledger unrestorable

**Found by:** an independent model that tested backups.

**Symptom:** The restore failed with a checksum mismatch that named no chain, also with `--accept-lost-segments`, and although other companies had the segment.

**Cause:** Only the restore of a discarded ledger repaired anything.

**Fix:** If a chain of its copy is damaged, a restore repairs that copy in the same way: from the archive, the other companies and, for a catalog, the segments. A
sealed segment that stays damaged needs the flag. `backup verify` without the flag still fails, because the backup should be repaired while the nodes run.

An independent model that tested this fix found two more bits that still stopped the restore: one in the catalog record of an archived segment, and one in the
header of the active shared segment. The record now follows from the archive's segments too, and the header from another company's proof. Without an archive, a missing sealed
shared segment is fetched too (`TestCloneFetchesAMissingSealedSharedSegment`).

**Test:** `TestCloneRepairsTheCatalogRecordOfAnArchivedSegment`, `TestCloneReplacesAMissingActiveSharedSegment`,
`TestCloneRepairsTheSharedChainAndTheCatalogs`, `TestCloneOfALostPrivateBlockNeedsConsent`,
`TestRestoreRepairsTheSharedChainAndItsNodesCopyALedgerWithoutASegment`.
