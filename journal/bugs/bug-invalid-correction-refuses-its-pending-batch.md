# A refused correction took its pending batch with it

**Found by** an independent model that tested [the isolation of disclosures](bug-correction-and-its-disclosure-refuse-their-batch.md).

**Symptom.** In an outage, an SDK's batch timed out as `PENDING`. The node later refused one public correction in it, so none of the other callers' transactions ran.

**Cause.** Whether a correction would add a reader depends on the corrected entry, which the node reads only after the outage. The batch can no longer be halved then.

**Fix.** Both SDKs send a correction that names readers or is public in a request of its own. The same tester found it again for the disclosure of over 64 entries.
In a request with other operations, the node now removes its keys, so that it alone is `not_disclosable` (a case of `TestDisclosuresAddOneReaderOfOneEvent`).

**Tests.** `TestCorrectionThatMayAddAReaderSharesNoBatch`, `test_correction_that_may_add_a_reader_shares_no_pending_batch`.
