# A rejected correction was readable by the other party of its reference

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** The correction of a declined offer or a retracted movement was `not_correctable`, and a competitor read it.

**Cause.** Corrections were never predicted.

**Fix.** [They are now](bug-mistyped-number-reaches-prefix-owner.md). Rule version 2 has no condition for them, so there they lose
their readers only for a permanent cause.

A review of that fix found a second case: the default correction of a public event was published even if it was rejected or
aborted. It now stays encrypted for its sender.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
