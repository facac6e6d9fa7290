# After a restore from a damaged ledger, retention deleted the only intact copy

**Found by** an independent model that tested the restore past a lost block.

**Symptom.** A ledger had lost a private block that the continuous backup still had. The restore from that ledger said that no copy existed, and went on
without the block. After the retention, the leader deleted the earlier timeline, and the records were lost for good.

**Cause.** A restore from a directory looked only for an archived segment, and never replayed the archived log. Pruning kept the base backup that rebuilds a
missing segment only within the current timeline.

**Fix.** At the first private segment that it cannot complete, such a restore replays the continuous backup in a temporary directory. It takes the blocks from there,
or uploads the segment if the ledger has none of it. Pruning keeps each timeline of the same ledger that starts before a missing segment.
A tester then found that a backup's active segment was not repaired from its sealed copy, which has another root. The restore now looks that up by its number
(`TestRestoreRepairsTheActiveSegmentOfABackupFromItsSealedCopy`). Another found that the replay ended with the 3 s of the lookup that had started it
(`TestRebuildOfALostSegmentOutlastsTheTimeoutOfItsLookup`), and that a segment which `backup.json` lists as damaged was accepted without an attempt
(`TestRestoreRebuildsASegmentThatItsBackupListsAsDamaged`). That attempt first had to repair all listed segments or none
(`TestRestoreRebuildsAListedSegmentBesideOneThatIsLostForGood`).

**Cost.** That restore needs the space of a second ledger. If a segment stays missing, those timelines stay too.

**Tests.** `TestRestoreFromALedgerRebuildsALostSegmentFromTheContinuousBackup`, `TestPruningKeepsTheEarlierTimelineThatRebuildsALostSegment`.
