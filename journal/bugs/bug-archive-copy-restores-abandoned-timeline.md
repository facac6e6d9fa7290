# A restore from a copy of an archive selected an abandoned timeline

**Found by:** an independent model that tested backups.

**Symptom:** A restore was abandoned, and the original site went on. From a copy of that archive, `restore --from-archive` exited with 0
on the abandoned timeline, without the later writes. 0.4.0 refused with "has branched".

**Cause:** The fix for wrong clocks let the store's times alone disprove an overlap. In a copy, they give only the order of copying.

**Fix:** The nodes' clocks must date the first base backup after the other timeline's end. If a slow clock has dated that base backup,
the time of the restore itself and the store's times must both be later. A first attempt lacked this second rule, and the seeded fault
test then found an archive from which no time could be restored without `--timeline`.

A restore whose clock is slow enough to overlap the previous timeline looked the same as this copy, until it
[stored its succession](bug-wrong-clock-makes-a-restore-a-branch.md).

**Test:** `TestCopyOfAnArchiveSelectsNoAbandonedRestore`, `TestCopyOfAnArchiveSelectsNoEarlierRestoreWithAHigherGeneration`.
