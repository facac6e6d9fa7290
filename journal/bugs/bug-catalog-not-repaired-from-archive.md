# A company of one node could not repair its catalog

**Found by.** An independent model that tested the storage.

**Symptom.** After one flipped bit in the catalog, all sealed entries were unreadable, although every segment was intact both
locally and in the archive.

**Cause.** Only other nodes were asked for a record.

**Fix.** A record follows from the headers of its segment and the next one. The next header also gives the root that names the
archived object, so a whole catalog can be rebuilt backwards from the active segment.

**Test.** `TestCatalogIsRebuiltFromTheSegments`, `TestLostCatalogIsRebuiltFromTheArchive`.
