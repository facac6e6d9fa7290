# A wrong clock broke `--until`

**Found by:** an independent model that tested clocks.

**Symptom:** After a second under a fast leader, a restore omitted all later writes. After one under a slow leader, it
included writes from after `--until`.

**Cause:** The replay stopped at the first later stamp, and the start was the last base backup with an earlier time.

**Fix:** `--until` is first translated to a log index, and base backups are chosen by index. A stamp counts as fast only
if both the store's clock and a later entry contradict it. An omitted entry that may be rightly dated makes the time
ambiguous, which is an error. A first base backup has no log before it, so its last entries are read. Using only the
store's times was rejected, because a copy of an archive loses them.

**Cost and limits:** A time within the difference of two successive leaders' clocks can be refused.

**Test:** `TestFastLeaderShortensNoRestore`, `TestSlowLeaderChangesNeitherRetentionNorRestores`,
`TestMisdatedFirstBaseBackupRestoresNoLaterWrite`.

**Failed attempts:** The seeded test, run with 600 seeds, found two. A fast entry at the end of a timeline had no later
entry to contradict it, and hid the gap after it; later uploads now count too (`TestFastEntryHidesNoGapAfterIt`). Counting
every later upload made a store clock that steps back its own second witness, so only higher indexes count
(`TestStoreClockThatStepsChangesNoRestore`).
