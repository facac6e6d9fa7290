# A waiting cancellation was replaced by another move

Found by an independent model that tested an earlier fix of the importer.
A gate-out was pending, shifted, cancelled and reissued at the new time. Both gate-outs then stood.

**Cause.** The waiting cancellation looked for its move again, and found the new original.

**Fix.** A report that waits for a `PENDING` record keeps that record's key, in an optional field that earlier releases ignore.

**Test.** `TestReportsAfterAPendingStep`.
