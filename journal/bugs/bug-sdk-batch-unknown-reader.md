# One misspelled reader failed a whole SDK batch

**Found by:** an independent model that tested the clients.

**Symptom:** Every valid transaction of the batch got the other caller's error. A code review found the same for a batch of
corrections that exceeds 4 MiB with its proofs.

**Cause:** These refusals name no transaction, and the SDK then failed the batch.

**Fix:** The SDK halves such a batch until the cause fails alone, as the Python batcher does. Listing the transaction was
rejected, because released SDKs would take the list as proof that no attempt was written.

**Test:** `TestBatchIsHalvedUntilATransactionThatARefusalDoesNotNameFailsAlone`, `TestLedgerService`.
