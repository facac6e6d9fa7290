# An import was answered with 503 after rows had committed

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** A node that stopped during a REST import answered 503, which means that nothing was written, although moves had committed.

**Cause:** The node answered `UNAVAILABLE` so that clients of the previous release would continue on another node.

**Fix:** Once it may have written, the node returns the partial result with the header `retry-after`, on which both current clients
continue. An earlier client shows that result and does not fail over.

**Test:** `TestImportWhoseNodeStopsAfterAWriteReturnsItsPartialResult`, `TestImportIsPendingOnlyIfAnAttemptMayHaveWritten`,
`test_import_continues_after_a_partial_result_with_retry_after`.
