# A wrong clock made a restore look like a branch

**Found by:** the model that [fixed restores from a copy](bug-archive-copy-restores-abandoned-timeline.md), and one that read that fix.

**Symptom:** `restore --from-archive` refused with "has branched" after a restore under a slow clock, and in a copy also after a last write under a fast one.

**Cause:** Only times showed that the earlier timeline had ended before the restored one began.

**Fix:** Before its first base backup, a restored leader stores a *succession* for each timeline: the restore's lineage and that timeline's end. If it
still ends there, the two do not overlap. An abandoned restore's successions go stale when the original site writes again. A succession has no time, so with
`--until` it counts only from the store's time of that base backup on. It does not help a restore with a lower generation, because the returning site of an
expired restore would store one too.

**Test:** `TestRestoreUnderASlowClockIsTheDefault`, `TestRestoreAfterALastWriteUnderAFastClockIsTheDefault`.
