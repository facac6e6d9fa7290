# A restore from the archive lost a segment that an earlier timeline could rebuild

**Found by** two independent models that read the restore; a test confirmed it.

**Symptom.** A company had been restored, and the archive then lost a private segment from before that. `restore --from-archive` failed, and
`--accept-lost-segments` dropped the segment, although pruning had kept the timeline whose log rebuilds it.

**Cause.** That restore tried only the earlier base backups of its own timeline. A restore from a directory replayed only the default timeline, and none if the history had branched.

**Fix.** Both replay the timelines in turn, the default one first, until one has the segment, and upload it.

**Cost.** A segment that is lost for good costs a replay of each timeline, and the space of its ledger until the restore ends. `verify` uploads nothing, and still reports the segment.

**Test.** `TestRestoreFromTheArchiveRebuildsALostSegmentFromAnEarlierTimeline`.
