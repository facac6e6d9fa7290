# Stored issue times were misordered after an upgrade

Found by an independent model that tested the import's fixes. An old original restored a cancelled move, and a new cancellation
was `superseded`.

**Cause.** The last release stored issue times without their offsets, and they were then read in the zone of the move.

**Fix.** A time without an offset and one with an offset are compared by their clock times, as that release did. This assumes
that a sender who omits some offsets writes all issue times in one zone.

**Test.** `TestReportsInAnyOrder`.
