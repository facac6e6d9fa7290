# After a fast leader, `--until` restored the abandoned timeline

**Found by** an independent model that tested backups.

**Symptom.** A leader had once been elected with a clock 2 hours ahead. The company was then restored, and took its first base backup after an outage of the archive.
A restore to a time within that outage succeeded, and gave the ledger from before the first restore.

**Cause.** The time of a restore is read from its lineage's generation, and generations never fall. After the fast leader that time was in the future, so the upload of
the base backup stood in for it. A restore under a fast clock had the same effect.

**Fix.** The time counts as unknown if it follows the timeline's own first base backup, or if the generation may stem from the previous one and is dated over 10 s after
the other timeline's end. Every time between the two timelines is then refused. If one fast clock has dated both the restore and that base backup, their
interval counts back from the upload. The first fix lacked that, and refused the repetition of such a restore (`TestRestoreWhoseClockStaysFastIsDatedByItsFirstBaseBackup`).

**Tests.** `TestTimeAfterARestoreThatFollowsAFastLeaderIsRefused`, `TestTimeAfterARestoreUnderAFastClockIsRefused`, and `TestTimeJustBeforeARestoreIsRestored`, which also passed before.
