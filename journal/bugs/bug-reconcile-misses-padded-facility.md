# `reconcile` took a padded facility for another yard

Found by an independent model that tested the connectors. With the facility "RWG ", a missing container gave no difference.

**Cause.** The comparison kept outer spaces, which `container list` ignores.

**Fix.** It ignores them on both sides.

**Tests.** `TestReconcileReportsOnlyRealDifferences`.
