# `reconcile` ignored columns silently

Found by an independent model that imported public terminal reports. A wrong seal under `Seal Nbr1` gave no difference and no notice.

**Cause.** The command discarded the file's layout.

**Fix.** It prints the compared and the ignored columns, and refuses `--column` for a field that it does not compare.

**Tests.** `TestReconcileReportsOnlyRealDifferences`.
