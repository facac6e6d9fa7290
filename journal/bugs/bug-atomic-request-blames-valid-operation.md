# An atomic request rejected a valid operation as readers_changed

**Found by** an independent model that tested the custody fixes.

**Symptom.** If the only obstacle was a confirmation, an agreement or `registration_limit`, a valid operation had `readers_changed`
instead of `atomic_aborted`.

**Cause.** A regression of the fix for aborted requests. A request with fewer readers must not commit. Those obstacles cannot carry
the condition for that, so the node put it on a valid operation.

**Fix.** Only an obstacle gets the condition. A confirmation that is `no_correction` or `not_authorized` stays so, and needs none.
In the other cases the request keeps its usual readers, and needs none either.

**Failed attempt.** Storing the request as an incomplete group kept each code, but [recorded a false count](bug-atomic-abort-reports-missing-transaction.md).

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestAbortIsPinnedOnAnOperationThatKeepsItsCode`.
