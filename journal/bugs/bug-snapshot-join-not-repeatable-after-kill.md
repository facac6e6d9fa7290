# A killed join from a snapshot could be neither repeated nor started

**Found by:** an independent model that tested faults from public reports of other systems.

**Symptom:** Each repetition failed with "file exists", and a started node never served.

**Cause:** The ledger was installed before the log, and nothing removed it.

**Fix:** The bootstrap uses the marker file of a restore. A repetition does not ask the peers again, since they may have
started by then.

**Test:** `TestInterruptedSnapshotJoinCanBeRepeated`.
