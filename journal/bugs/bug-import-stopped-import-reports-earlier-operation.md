# A stopped import reported an earlier operation as its own

Found by an independent model that tested the importer. An import completed another's stored correction, timed out, and reported its own row as `COMMITTED`.

**Cause.** A stopped row got the result of its move's last transaction.

**Fix.** It is a success only if a plan has found the move reconciled, and else `PENDING`.

**Cost.** A stop directly after the last correction also gives `PENDING`.

**Tests.** `TestStoppedImportReportsOnlyAReconciledRowAsCommitted`.
