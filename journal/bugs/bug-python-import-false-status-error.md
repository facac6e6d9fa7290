# An interrupted import was reported as a refusal

**Found by:** an independent model that tested the clients.

**Symptom:** `import_file` raised `StatusError` after thousands of rows had committed.

**Cause:** A node that became unavailable during an import discarded the partial result and answered 503.

**Fix:** If it may have written, it returns the partial result with the header `retry-after`. Both clients repeat the import on
another node, and report it as possibly incomplete if none finishes it. They treat an earlier node's `UNAVAILABLE` alike. See
[the cost for earlier clients](bug-release-cli-import-fails-in-rolling-restart.md).

**Test:** `test_interrupted_import_is_not_reported_as_a_refusal`, `TestImportIsPendingOnlyIfAnAttemptMayHaveWritten`.
