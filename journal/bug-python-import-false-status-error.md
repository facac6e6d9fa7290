# An interrupted import was reported as a refusal

**Found by:** an independent model that tested the clients.

**Symptom:** `import_file` raised `StatusError` after thousands of rows had committed.

**Cause:** A node that became unavailable during an import discarded the partial result and answered 503.

**Fix:** Both clients take a node's `UNAVAILABLE` as an unknown outcome of an import. They repeat it on another node, and report it as
possibly incomplete if none finishes it. A first fix, which changed the node's answer,
[broke earlier clients](bug-release-cli-import-fails-in-rolling-restart.md).

**Test:** `test_interrupted_import_is_not_reported_as_a_refusal`, `TestImportIsPendingOnlyIfAnAttemptMayHaveWritten`.
