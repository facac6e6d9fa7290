# The unflushed ledger of 0.1.0 was refused as a source

**Found by:** an independent model that followed leads in the core.

**Symptom:** The restore reported a missing manifest, although the log held every write.

**Cause:** That release writes none before its first flush.

**Fix:** A Pebble state without a flush is copied as empty. The restore fails unless the log supplies entries.

**Test:** `TestCloneAcceptsAFirstReleaseStorageWithoutAFlush`.
