# Reverting a CA rotation that began under rule version 2 retired the new CA

**Found by:** an independent model that tested the operator's tools, before rule version 3 was released.

**Symptom:** A company was between the steps of a rotation at the upgrade to version 3. Its old member file was then approved by mistake. Its current file was
rejected as replaced, and its shared writes stayed `PENDING`.

**Cause:** Version 3 recognizes a revert by a row that it writes at each change of CAs. A change under version 2 has none.

**Fix:** Without a row, a list of several CAs counts as a rotation that has added the first. Writing the rows at the upgrade was rejected, because nodes of 0.2.0
execute that entry too.

**Test:** `TestRotationThatSpansTheUpgradeRetiresOnlyItsFormerAuthority`.
