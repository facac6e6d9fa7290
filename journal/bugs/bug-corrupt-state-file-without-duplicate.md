# One flipped bit made an archive of 0.4.0 unusable

**Found by:** an independent model that tested backups.

**Symptom:** Every restore failed if a state file was corrupt that all base backups shared, and that had no duplicate.

**Cause:** A state file has parity for 16 KiB in each 2 MiB, but the encryption returns nothing of an object with one failed tag.

**Fix:** If a part has no intact copy, the restore decrypts it without its tags, and the file's parity repairs it. The result counts only if it has the
SHA-256 in the authenticated manifest, so the store can still forge nothing.

**Limits:** An object that is missing, has a corrupt header or is damaged beyond the parity has no second copy in such an archive.
The restore then [computes its rows](bug-missing-state-file-breaks-the-archive.md).

**Test:** `TestArchiveWithoutDuplicatesSurvivesACorruptSharedFile`, `TestSalvagedObjectIsWrongOnlyWhereItIsCorrupt`.
