# Waits without an end, and steps that the manual left out

**Found by** independent models that tested the operator's tools and the core.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `node add --wait` and `node replace` waited for good for a node that could not join. | A catch-up can take hours, so the wait had no timeout. | It fails, with the cause, once no leader has heard the node for 2 minutes. | `cli.TestWaitForAnAddedNodeEndsOnlyIfItIsSilent` |
| An added node had another engine than the company, and could not join. | `company add-node` took `local_engine` from `company.toml`, which no node reads. | It copies that of the other nodes. | `founding.TestAddedNodeGetsTheLocalEngineOfTheOtherNodes` |
| A node could wait 13 minutes for an unreadable entry before it copied a ledger. | The wait doubled with each such copy in the life of the process. | It starts at 3 s again an hour after the last. | `node.TestWaitForAnEntryForgetsOldRestarts` |
| By reading: an old copy of a log could pass as current without a reboot. | A node that failed to open its sync counter left that file, which then missed its syncs. | It deletes the file. | `companylog.TestSyncCounterThatCannotBeOpenedIsRemoved` |
| The CA rotation said to reissue client certificates, which `token issue` refuses under their names. | The step did not say that both must be valid for a while. | It names a new name. | None; only the manual changed. |
| Under the systemd unit, a directory archive was read-only. | `ProtectSystem=strict`. | The setup of such an archive adds its path. | None; only the manual changed. |
