# The default restore selected an abandoned attempt with a fast clock

**Found by:** an independent model that tested clocks.

**Symptom:** It exited with 0, without the writes of the repeated restore.

**Cause:** Timelines were ordered by their times, and both attempts had the same generation.

**Fix:** A restore takes a generation above all in the archive. Lineages and generations order the timelines. Between
equal generations, the nodes' clocks and the store's must agree, or the operator chooses.

**Cost and limits:** A later restore with a lower generation needs `--timeline`.

**Test:** `TestAbandonedRestoreWithAFastClockIsNotTheDefault`,
`TestDirectoryRestoreTakesRemovalsAndGenerationsFromTheArchive`.
