# A restore from the archive lost every block of a segment that had lost one

**Found by** an independent model that tested backups.

**Symptom.** A sealed segment had a block that no node held, from before the first base backup. A restore from the archive then lost all of its 11 blocks, and one from a directory only that block.

**Cause.** A damaged file is never uploaded as its segment, because it could replace an intact object, and would count as archived.

**Fix.** A base backup stores it below `backup/damaged/`, under a keyed digest of its bytes. A restore that accepts the segment's loss merges those copies into a local file.

**Cost.** Those objects never expire. The leader holds such a file in memory during the upload.

**Test.** `TestRestoreFromTheArchiveKeepsTheIntactBlocksOfASegmentThatWasNeverArchived`.
