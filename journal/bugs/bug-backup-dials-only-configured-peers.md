# A backup reached only the nodes in its node.toml

**Found by:** an independent model that tested the operator's tools.

**Symptom:** After nodes were replaced, `backup create` failed while a majority of the company was up.

**Cause:** It dialled only `peers`, which the manual says need no update.

**Fix:** It also dials the members that any node reports, and remembers them in the backup directory for the next run.

**Test:** `TestBackupReachesTheMembersThatItsConfigurationLacks`.
