# `--until 0001-01-01T00:00:00Z` restored every write

**Found by:** an independent model that followed leads in the core.

**Symptom:** The restore exited with 0.

**Cause:** The zero time stood for an absent flag.

**Fix:** The command refuses it like any other early time.

**Test:** `TestDirectoryRestoreTakesRemovalsAndGenerationsFromTheArchive`.
