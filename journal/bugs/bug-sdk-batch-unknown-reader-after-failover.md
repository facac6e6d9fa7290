# After a failover, a misspelled reader failed its whole batch

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** A batch with one unknown reader, or one value that is nested too deeply, was in flight when its node fell silent. All
of its transactions ended as pending. In Python, any malformed transaction had that effect.

**Cause:** The next node's refusal depends on the state or the version, so the first attempt may still run, and the batch cannot
be sent under new ids.

**Fix:** Both clients keep such a transaction out of the others' batch from the start. A reader counts as verified once a batch
with it has run, so a steady workload is batched as before. Python also divides a batch that every node refuses as malformed, as
Go does. Sending a part under the same id was rejected, because the index in a `PendingError` would be ambiguous. Still open: a
verified reader that is removed later, or another refusal that depends on the state, leaves a batch pending if it coincides with a
failover.

**Test:** `TestUnverifiedReaderOrDeepValueSharesNoBatchWithOtherTransactions`,
`test_unknown_reader_fails_alone_after_an_unanswered_attempt`,
`test_malformed_transaction_fails_alone_after_an_unanswered_attempt`. `TestRemovedReaderFailsAloneAfterAnUnansweredAttempt` is
expected to fail.
