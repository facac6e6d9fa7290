# A restored company signed with an old key that was copied back

**Found by:** a model, while fixing [the key of an added node](bug-restore-keeps-key-of-added-node.md).

**Symptom:** Governance approved a key after the backup, and no node had it during the restore. An operator then copied it to the nodes,
and the company signed with it without a new approval, although it had forgotten that key's votes.

**Cause:** A restore retired only the keys in the backup and in the nodes' directories.

**Fix:** A witness names the company's signing keys [of all epochs](bug-intermediate-key-stops-restored-company.md), and `backup restore` retires all
keys that it is told. A liar cannot name a key that is generated later. Comparing the time of the approval with that of the restore was
rejected, because a wrong clock would then refuse every new key. Earlier executables neither send nor read the keys.

**Test:** `TestKeyFromBeforeARestoreIsRefusedIfItIsCopiedBackLater`. For a restore that reaches no witness, [no fix exists](../limits-without-a-fix.md).
