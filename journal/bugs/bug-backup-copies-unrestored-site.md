# `backup create` copied the site from before a restore

**Found by:** an independent model that followed leads in the core.

**Symptom:** After the old site returned, the backup lacked every write of the restored company.

**Cause:** The directory remembered the old nodes, and nothing compared generations.

**Fix:** A source must have the highest generation among the directory, the answering nodes and the node's own data
directory. A node that knows it is superseded is no source. Remembered nodes are dropped if none is a configured peer.

**Cost and limits:** After a restore with a lower generation, backups need another directory.

**Test:** `TestBackupDoesNotCopyTheSiteFromBeforeARestore`, `TestBackupForgetsTheNodesOfAnotherSite`.
