# `reconcile` reported a listed container as not listed

Found by an independent model that imported public terminal reports. A row with an unknown load was `invalid_row`, and also `not_listed`.

**Cause.** Only valid rows counted as listed.

**Fix.** Every row with a container does.

**Tests.** `TestReconcileReportsOnlyRealDifferences`.
