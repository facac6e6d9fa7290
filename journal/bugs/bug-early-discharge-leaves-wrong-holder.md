# An early discharge left the wrong holder

Found by an independent model that tested the freight tasks. After the carrier's own handoff, a discharge did not wait for the
previous load, which then gave the container away for good.

**Cause.** Only the terminal's own report counted as an arrival.

**Fix.** Any arrival counts if the importing company holds the container, except the giver's own report of the same discharge. A
gate-in cannot wait like that, so a handoff that is dated before the holder's own arrival is rejected, and the message says what to
retract. A ledger that has the fault rejects the arrival's row in the same way.

**Test.** `TestReportsInAnyOrder` and `TestImportedTripsEqualTheTruth`.
