# The loss of the state's directory made intact chains unusable

**Found by:** a model that read the change that added a spare manifest.

**Symptom:** If every node had lost `tables/`, or both manifest files in it, the company could neither rebuild nor be restored from its disks.

**Cause:** Only the manifest says where the chains end and which log entry is next, and both its files were in one directory.

**Fix:** A third file, `manifest-copy`, lies beside the chains. If only the manifests are lost, the company repairs itself. If all of `tables/`
is, the request ids are lost too, and a restore from `discarded-N` keeps every committed write. A node does not take back a ledger without any
state file, since that would keep it from using another node's.

**Cost:** One more small synced write for each flush, merge and start. Earlier programs ignore the file.

**Tests:** `TestCompanyRecoversAfterEveryNodeHasLostBothManifests`, `TestRestoreAfterACrashAndTheLossOfAllStateFilesKeepsEveryWrite`.
