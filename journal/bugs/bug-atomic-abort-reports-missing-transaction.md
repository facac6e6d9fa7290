# An aborted atomic request was recorded with a transaction too many

**Found by** an independent model that tested the fixes of access control.

**Symptom.** Every ledger showed a count of 3 for a request of 2, so a feed reader took in an unrelated entry. If the obstacle ended meanwhile, each
result was `atomic_aborted`, and none said why.

**Cause.** A regression: the node made the group incomplete, so as [not to blame a valid operation](bug-atomic-request-blames-valid-operation.md).

**Fix.** That part is undone, because the earlier bug is the lesser one. A valid operation gets the condition again, and so `readers_changed`.

**Tests.** `TestAbortIsPinnedOnAnOperationThatKeepsItsCode`, `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`.
