# A temporary read error of the log lost writes, or stopped the company

**Found by:** an independent model that tested the storage. No release has this bug.

**Symptom:** All nodes restarted while one log file returned `EIO` for a few seconds. If that was the oldest file, the unflushed writes were
lost, although the file was intact. If it was the newest, every node retired its log, and the company waited for an operator.

**Cause:** The log read unreadable sectors as zeros, and the repair of such damage is permanent. The first sync after a salvage also stored
the oldest frame that was *found* as the first live one, so each later start took the intact file for a free one.

**Fix:** A read error of a segment or of the end marker stops the node before it changes anything. The first live frame no longer advances
past missing frames until their entries are trimmed, so a file that was absent for one start is replayed when it is back.

**Cost:** A permanent read error needed an operator again, until the log learned to [skip older files](bug-unreadable-log-file-is-never-repaired.md). No format changes.

**Tests:** `TestTemporaryReadErrorLeavesTheLogUnchanged` and `TestOldestSegmentIsReplayedOnceItsFirstFramesAreBack`.
