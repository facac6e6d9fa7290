# A rejected disclosure revealed its key

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** The 33rd disclosure of a former holder was `too_many_entries`, and its recipient opened the entry.

**Cause.** The keys were attached without a prediction.

**Fix.** The node erases the keys of a disclosure that will be rejected. Removing them would change the code to `not_disclosable`, and
erased keys that committed would be final. So the entry is also marked as the first of an atomic request of two, which never commits.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`.
