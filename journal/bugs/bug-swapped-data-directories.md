# A node ran with the data directory of another node

**Found by:** an independent model that tested the operator's tools.

**Symptom:** With two nodes' directories swapped, the company elected no leader, and the status named no cause.

**Cause:** A log was bound to its company, but not to its node, so each node used the other's replica id.

**Fix:** A node refuses to start with a log whose replica id its membership gives to another node, and names that node.

**Test:** `TestLogOfAnotherNodeIsRefused`.
