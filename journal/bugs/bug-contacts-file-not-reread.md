# A new contacts file had no effect on a running node

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A company that reached nobody stayed cut off after it got the file. The audit of a backup of a joined
company ignored the file too.

**Cause:** A node read it only at a new epoch or leader, and such a company gets no new epoch.

**Fix:** A node reads it each second, and the audit prefers it to an earlier configuration in the backup.

**Test:** `TestRunningNodeUsesANewContactsFile`. The audit's use of the file has no test of its own.
