# `reconcile` reported equal seals as other

Found by an independent model that followed leads from custody. The ledger's seals in lower case, or with a slash between them, gave `other_seals`.

**Cause.** Seals were compared as text.

**Fix.** Case does not count. A slash can be part of a seal, so it separates only if that makes the lists equal.

**Tests.** `TestReconcileReportsOnlyRealDifferences`.
