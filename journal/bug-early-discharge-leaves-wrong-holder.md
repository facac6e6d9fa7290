# An early discharge left the wrong holder

Found by an independent model that tested the freight tasks. After the carrier's own handoff, a discharge did not wait for the
previous load, which then gave the container away for good.

**Cause.** Only the terminal's own report counted as an arrival.

**Fix.** Any arrival counts if the importing company holds the container, except the giver's own report of the same discharge. A
gate-in cannot wait like that, so a late load now also retracts the movements after it, and runs them again from the waiting list.
They are listed before the load is sent, so a crash loses none. Any other handoff before the holder's own arrival is rejected.
Importing the file again repairs a ledger that has the fault.

**Test.** `TestReportsInAnyOrder` and `TestImportedTripsEqualTheTruth`.
