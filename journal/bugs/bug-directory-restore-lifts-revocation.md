# A restore from a directory lifted a later revocation

**Found by:** an independent model that followed leads in the core.

**Symptom:** A node that was removed after the backup voted again.

**Cause:** Only `--from-archive` read the archive's lists, and it skipped those after a missing object.

**Fix:** Every restore merges all lists of a configured archive.

**Cost and limits:** A restore fails while the archive is unreachable, unless it has `--accept-lost-segments`.

**Test:** `TestDirectoryRestoreTakesRemovalsAndGenerationsFromTheArchive`, `TestRemovalAfterAMissingLogObjectIsKept`.
