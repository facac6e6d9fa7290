# A planned move cancelled a running import

**Found by:** an independent model that tested the connectors, by reading the code.

**Symptom:** The import started again on the next node, where the committed rows counted as skipped.

**Cause:** A move away from a leader or a slow node closes the connection.

**Fix:** Such a move waits for the end of the import. A node that is silent or has no leader is still left at once.

**Test:** `TestClientStaysOnASlowNodeDuringAnImport`.
