# An aborted atomic request had a false count on the chain

**Found by** an independent model that tested the second custody fixes.

**Symptom.** If the only obstacle was an agreement, `registration_limit` or a blocked confirmation, the entries of a request of 2
transactions had the count 3, and the reason of `atomic_aborted` said that one was missing.

**Cause.** A regression of the [fix for a blamed valid operation](bug-atomic-request-blames-valid-operation.md). Those obstacles take no
condition, so the node raised the count to keep a request with fewer readers from committing.

**Fix.** That mechanism is removed. Such a request has its true count and codes, and its usual readers, as in 0.4.0.

**Cost.** Its details reach those readers although it aborts (`TestRequestThatABlockedConfirmationAbortsReachesNoGiver`, expected to
fail). Both attempts to withhold them failed: a condition on a valid operation gives it a wrong code, and a wrong count is a false record.
A condition for every kind needs a new rule version.

**Tests.** `TestAtomicRequestCommitsIfAReleaseOvertakesIt`, `TestAbortIsPinnedOnAnOperationThatKeepsItsCode`.
