# Refusal entries made a participant's batch too costly for every relay

**Found by** an independent model that read the code.

**Symptom.** In a test with a voter quota of 10, one request and 20 refusals formed a batch of three times the cost that a relay attaches. All later batches would have waited until the voters raised a quota.

**Cause.** The leader limits the cost of a log entry's requests. Apply then added the [entries of refusals](bug-restore-loses-final-refusal.md) to the same batch.

**Fix.** A participant's refusal entries form their own batches, each within the limit. Apply does not price the requests, because the nodes of a company can have different builds of a custom contract.

**Test.** `replica.TestRefusalEntriesKeepAParticipantsBatchesWithinTheCostLimitOfARelay`.
