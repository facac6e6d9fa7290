# A correction and its disclosure made a node refuse their whole batch

**Found by** an independent model that tested the clients.

**Symptom.** An SDK merged one caller's correction, another's disclosure of that event, and further transactions. In an outage the batch timed out
as `PENDING`, so it could not be halved, and the node then refused it with "split the request". None of its transactions ran.

**Cause.** An entry of the same request has no index or key yet, so a disclosure cannot include it.

**Fix.** Both SDKs put disclosures into batches of their own.

**What failed.** The node first encrypted the correction for the disclosure's recipient instead. No entry then recorded that disclosure of the
correction, and a tester found four cases in which later corrections had other readers than after separate requests. We undid it.

**Tests.** `TestDisclosureSharesNoBatchWithACorrection`, `test_disclosure_shares_no_pending_batch_with_a_correction`.
