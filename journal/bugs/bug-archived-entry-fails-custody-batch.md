# In an archive outage, one custody operation failed its whole batch

**Found by** an independent model that tested the clients.

**Symptom.** Ten registrations shared an automatic batch with the correction of an archived movement. All eleven failed as `UNAVAILABLE` at their timeout.

**Cause.** The preparation stopped at the failed read, and its refusal named no transaction, unlike [that of an increment](bug-archived-increment-fails-batch.md).

**Fix.** It goes on without the archive, and names each operation that needs an unreadable entry. Naming only the first would cost the Python SDK one timeout for each.
A damaged entry counts too. The same tester found it for the private writes with a holder condition while the shared lane is paused, so that refusal names them as well.
Another tester found that the Python SDK forgot the list if its short last attempt ended before the S3 client's retries. It now keeps it (`test_later_refusal_without_a_list_hides_no_unavailable_transaction`).

**An archive that hangs** made the whole batch pending, and dropped it after 30 s of failed reads. A pass that times out in such a read now runs again without the archive, to name the operations.
The check before the deferral refuses a request of which only a part is named, after about 4 s, and ends the preparation that still waits.
That refusal must not deny an operation which a slow archive can serve, so the Python SDK now divides a batch at the first list, as Go does, and repeats the named transactions by themselves, in their order.

**Still open** after an unanswered attempt, which may still run, so that no part may get a new id (`test_unavailable_transaction_fails_alone_after_an_unanswered_attempt`).
The log would have to refuse that id for good. `final_refusal` cannot mean this, because a program that sets it would get `INVALID_ARGUMENT` for an outage. It needs a field of its own.

**Tests.** `TestOnlyTheOperationsThatNeedAnUnreachableArchiveAreUnavailable`, `TestPausedSharedLaneRefusesOnlyTheWritesThatReadIt`, `TestBatchIsDividedBeforeItIsPendingIfTheArchiveHangs`.
