# A later restore with a lower generation counted as a branch

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** `restore --from-archive` demanded `--timeline` for good, where 0.4.0 restored the latest timeline.

**Cause:** The fix for wrong clocks ordered unrelated restores by their generations alone. A restore that cannot read
the archive can select a lower one.

**Fix:** The lower generation is the default if its restore and its first base backup follow the other's end by the
nodes' clocks, and the store agrees. The first base backup alone was rejected as evidence, because pruning advances it
on a site that was superseded. The higher generation still never expires, so that no wrong clock can delete it.

**Test:** `TestRestoreWithALowerGenerationIsTheDefaultOnlyIfAllTimesAreLater`.
