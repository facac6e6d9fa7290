# An atomic request aborted although its obstacle had ended

**Found by** an independent model that tested the second custody fixes.

**Symptom.** If a release overtook an atomic request with a confirmation that the hold had blocked, every result was `atomic_aborted`.

**Cause.** The [false count](bug-atomic-abort-reports-missing-transaction.md) aborted the request whatever the state at its commit.

**Fix.** The request keeps its count and its readers, and so commits.

**Test.** `TestAtomicRequestCommitsIfAReleaseOvertakesIt`.
