# A restore from the archive lost every block of a segment that had lost one

**Found by** an independent model that tested backups.

**Symptom.** A sealed segment had a block that no node held, from before the first base backup. A restore from the archive then lost all of its 11 blocks, and one from a directory only that block.

**Cause.** A damaged file is never uploaded as its segment, because it could replace an intact object, and would count as archived.

**Fix.** A base backup stores it below `backup/damaged/`, under a keyed digest of its bytes. A restore of either kind that accepts the segment's loss merges those copies into a local file.

A tester found that the archive kept the leader's copy from before its repair for a day, so each probe now stores a changed one
(`TestPartlyRepairedSegmentIsStoredBeforeTheNextBaseBackup`). It also found that the replay failed at an increment that reads an intact block, so the merge
precedes it (`TestReplayCanReadTheIntactBlocksOfALostSegment`). A corrupt copy stayed for good, so the hourly check reads it
(`TestCorruptCopyOfADamagedSegmentIsReplacedAtTheNextCheck`).

**Cost.** Those objects never expire. The leader reads such a file into memory every 5 s.

**Test.** `TestRestoreFromTheArchiveKeepsTheIntactBlocksOfASegmentThatWasNeverArchived`.
