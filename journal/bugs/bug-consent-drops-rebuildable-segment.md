# `--accept-lost-segments` dropped a segment that could be rebuilt

**Found by:** an independent model that followed leads in the core.

**Symptom:** With the flag, a restore lost records that it restored without the flag.

**Cause:** The newest base backup succeeded with the flag, so no earlier one was tried.

**Fix:** The restore tries each earlier base backup that precedes a lost segment, and reports only the losses of the
best attempt. Pruning keeps the base backup that rebuilds a missing segment.

**Cost and limits:** While a segment stays missing, the backups from before it do not expire.

**Test:** `TestConsentDropsOnlyTheSegmentsThatCannotBeRebuilt`, `TestPruningKeepsTheBaseBackupThatRebuildsALostSegment`.
