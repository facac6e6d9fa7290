# The late restore of one node retired the company's new key

**Found by:** a model that was fixing bugs, by reading.

**Symptom:** A restored company had resumed with a new key. Its last node was then restored while it reached no peer. Once that node
started, the company's shared writes stayed pending.

**Cause:** The command retired all keys of its node, and the other members merged that list.

**Fix:** Each node stores the last approved key that it could use, and a merge drops that of either node. Retiring it protects nothing, because the company has signed with
it since the restore. A new key that is not approved yet is still retired, and the operator rotates again. It cannot be told from an old key that
was copied from the late node, and whose epoch the company has not reached in its catch-up.

**Test:** `TestLateRestoreThatReachesNoPeerRetiresNoKeyInUse`. `TestLateRestoreThatReachesNoPeerRetiresNoUnapprovedKey` is expected to fail.
