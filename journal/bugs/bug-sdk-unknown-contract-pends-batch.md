# A call of an unknown contract left its whole batch pending

**Found by:** an independent model that tested the clients.

**Symptom:** After its node hung, a batch of 100 puts and one call of a misspelled contract ended as pending, and was never
written. The Python `Batcher` had the same fault.

**Cause:** The hung node might know the contract, so another node's refusal did not allow the batch to be divided.

**Fix:** In both SDKs, the calls of a contract have batches of their own until one has run, like transactions with a new reader.

**Test:** `TestCallOfAContractThatHasNotRunHasItsOwnBatch` and
`test_call_of_an_unknown_contract_fails_alone_after_a_lost_response`.
