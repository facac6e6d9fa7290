# In an archive outage, one custody operation failed its whole batch

**Found by** an independent model that tested the clients.

**Symptom.** Ten registrations shared an automatic batch with the correction of an archived movement. All eleven failed as `UNAVAILABLE` at their timeout.

**Cause.** The preparation stopped at the failed read, and its refusal named no transaction, unlike [that of an increment](bug-archived-increment-fails-batch.md).

**Fix.** It goes on without the archive, and names each operation that needs an unreadable entry. Naming only the first would cost the Python SDK one timeout for each.
A damaged entry counts too. The same tester found it for the private writes with a holder condition while the shared lane is paused, so that refusal names them as well.
Another tester found that the Python SDK forgot the list if its short last attempt ended before the S3 client's retries. It now keeps it (`test_later_refusal_without_a_list_hides_no_unavailable_transaction`).

**Still open** if the archive hangs. The request is then deferred before its read fails, and dropped after 30 s of failed reads. A shorter timeout of the read would refuse, for good, a request that a slow archive can serve.
It is also open after an unanswered attempt, which may still run, so that no part may get a new id (`test_unavailable_transaction_fails_alone_after_an_unanswered_attempt`). Dividing
a Python batch at the first list, as Go does, would make that rare. That was not attempted.

**Tests.** `TestOnlyTheOperationsThatNeedAnUnreachableArchiveAreUnavailable`, `TestPausedSharedLaneRefusesOnlyTheWritesThatReadIt`; open: `TestBatchIsDividedBeforeItIsPendingIfTheArchiveHangs`.
