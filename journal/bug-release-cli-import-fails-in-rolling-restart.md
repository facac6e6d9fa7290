# An earlier client's import failed in a rolling restart

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** `nerova import` of the previous release exited with 1 when an upgraded node stopped gracefully.

**Cause:** The node answered an interrupted import with a partial result and a header that only new clients read.

**Fix:** The node answers `UNAVAILABLE` again, now also if its last write was pending, and says that rows may have committed. The
header is gone. Both clients take that answer to an import as an unknown outcome, which is also right for an earlier node.

**Test:** `TestImportWhoseNodeStopsAfterAWriteIsUnavailable`, `test_import_that_a_node_answers_as_unavailable_may_be_incomplete`.
