# A retried cancellation recorded its move

Found by an independent model that tested the import's fixes. With `--retry-rejected`, an outdated cancellation made a
retracted gate-out effective again.

**Cause.** The retry counted as a restoration of the retracted entry, so the stored original replaced the cancellation.

**Fix.** A cancellation is never a restoration, and the row is `SKIPPED`.

**Test.** `TestWithdrawnAndForeignMovesLeaveTheCorrectHolder`.
