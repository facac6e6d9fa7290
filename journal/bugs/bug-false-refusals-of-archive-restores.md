# Two false refusals of a restore, and a restore that expired while it was unreadable

**Found by** independent models that tested and read the continuous backup; tests confirmed each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a copy of an archive with two restores, `--until` failed with "has branched". | The order of copying contradicted the nodes' times. | The store's order is ignored where a succession gives it. | `TestCopyInAnyOrderRestoresTheTimeOfASecondRestore` |
| After the loss of one base backup, a restore reported missing writes although none was. | Its end marker lay within a log object, and only the base backup had linked that point. | Such a marker is looked up in the object. | `TestLostBaseBackupWithinTheLastLogObjectFailsNoRestore` |
| A site deleted the timeline of a later restore after the retention, if no base backup of it was readable. | Only a base backup showed the restore, and a store that withholds a body makes it look corrupt. | Its higher generation suffices. | `TestSiteFromBeforeARestoreKeepsItWhileItsBaseBackupIsUnreadable` |

A store that withholds only some bodies cannot be told from one that [withholds corrupt objects](bug-withheld-object-blocks-restores.md). A restore then takes an earlier base backup or fails.
