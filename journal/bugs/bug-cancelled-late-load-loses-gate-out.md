# A wrong late load lost a gate-out

Found by an independent model that tested the import's fixes. A load with a wrong container number retracted a gate-out, and
could not be cancelled afterwards.

**Cause.** The import turned the next gate-in into a transfer, which made the load irreversible.

**Fix.** The load is rejected, and its cancellation is `SKIPPED`. See [the
disclosure](bug-late-load-discloses-restricted-details.md).

**Test.** `TestReportsInAnyOrder`.
