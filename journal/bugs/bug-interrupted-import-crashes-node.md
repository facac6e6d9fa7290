# An interrupted import crashed the node

Found by an independent model that tested the node's limits. Ctrl-C during a repeated import ended the node with a nil pointer
dereference, and so did a query that was refused.

**Cause.** A container counted as started even if reading its records had failed. It then had no statements and looked finished,
so its rows never got a result.

**Fix.** It is started only after a successful read. The results that a failed query has produced are discarded too, because a
failed state read looks like a missing row. All those rows are `FAILED` with the query's error.

**Test.** `TestFailedQueryFailsItsRows`.
