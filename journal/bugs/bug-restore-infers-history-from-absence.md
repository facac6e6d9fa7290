# A missing object or a late base backup silently changed a restore

**Found by:** an independent model that tested backups.

**Symptom:** `--until` stopped at a missing log object with the exit code 0 if a later timeline existed, or with
`--timeline`. A time between a restore and its first base backup gave the abandoned timeline.

**Cause:** Unreachable objects counted only after the last timeline, and a timeline began at its first base backup.

**Fix:** Every restore that reaches the end of its timeline checks for unreachable objects that continue it, and for a
timeline that had begun by then. A restored timeline begins at the restore's lineage.

**Cost and limits:** `--timeline` alone now fails for a timeline that a gap ends, and names the `--until`.

**Test:** `TestMissingLogObjectFailsARestoreOfAnEarlierTimeline`,
`TestTimeBetweenARestoreAndItsFirstBaseBackupIsRefused`, `TestRestoreAfterRandomFaultsGivesTheLedgerOfItsTimeOrFails`.

**Sibling:** The loss of a timeline's newest objects shows if a later timeline was restored from more entries
(`TestLaterRestoreShowsThatTheNewestLogObjectIsMissing`).
