# An atomic request rejected a valid operation as readers_changed

**Found by** an independent model that tested the custody fixes.

**Symptom.** If the only obstacle was a confirmation, an agreement or `registration_limit`, a valid operation had `readers_changed`
instead of `atomic_aborted`.

**Cause.** A regression of the fix for aborted requests. A request with fewer readers must not commit. Those obstacles cannot carry
the condition for that, so the node put it on a valid operation.

**Fix.** Only an obstacle gets the condition. A confirmation that is `no_correction` or `not_authorized` stays so, and needs none.
Otherwise the node stores the request as an incomplete group, which never commits and leaves each code as it is.

**Cost.** In that last case the entries show a count that is 1 too high, and the reason of `atomic_aborted` says that the batch lacks a
transaction. A condition for every kind needs a new rule version.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestAbortIsPinnedOnAnOperationThatKeepsItsCode`,
`TestLongestAtomicRequestIsSplitIntoIncompleteGroups`.
