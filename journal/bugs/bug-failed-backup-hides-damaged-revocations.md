# A failed backup replaced damaged revocations by an empty list

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** After a `backup create` that reached no node, the damaged backup verified as intact, and its restore
accepted a removed node.

**Cause:** The run ignored the error of the stored list, and wrote the nodes' answers in its place, even if there were
none.

**Fix:** A damaged or missing list is replaced only after a current node has answered and the ledger has been fetched.
An answer alone was rejected as the condition, because a node that is cut off can have missed a removal.

**Test:** `TestBackupWithoutAnAnswerKeepsTheDamageOfItsRevocationsVisible`.
