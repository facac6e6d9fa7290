# A node without the signing key took an old restore for incomplete

**Found by** an independent model that tested the wait after a restore. No release had the bug.

**How it showed.** Long after a restore, a company lost its signing key and restarted during an outage. Linearizable shared reads timed out, and linked
handoffs were `UNAVAILABLE`.

**Cause.** The approval of the new key was remembered only in memory, and a member derived it again from its key files.

**Fix.** The stored `active_key`, which each restore clears, also shows the approval for a member. Another independent model then got stale reads from a node
that had missed a second restore and kept that file. The key now counts only in its generation (`TestActiveKeyOfAnEarlierGenerationCompletesNoRestore`).

**Not fixed.** 0.2.0 stored no such key, and a leader of that release cannot be asked. After its restores, a node without the current key still waits.
Trusting any key that is not retired would again accept one that the restore missed.

**Test.** `TestRestoreStaysCompleteAfterTheLossOfTheSigningKey`.
