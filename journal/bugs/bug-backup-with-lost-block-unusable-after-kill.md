# A lost block made an interrupted backup unusable, or prevented every backup

**Found by:** an independent model that tested the last fixes, and a model that was fixing bugs, by reading.

**Symptom:** A segment had lost a block on every node, and `backup create` was killed near its end. `verify` and `restore` then refused the
directory. Separately, `create` always failed if the copies of such a segment had also lost different further blocks.

**Cause:** The command installed the new ledger before `backup.json` listed its damaged segments. It also kept only whole copies of a segment.

**Fix:** Before the installation, it lists the damaged segments of both ledgers. Until the next complete run, `verify` can therefore count a
damaged segment that the remaining ledger does not have. If no copy has all remaining blocks, it merges those whose header and index are
intact, because the index names the segment's root. That takes the memory of one segment. No format changes.

**Tests:** `TestBackupStaysUsableIfCreateCannotRecordALostBlock`, `TestBackupMergesTheIntactBlocksOfDamagedCopies`.
