# A trucker ignored that its move's event type had changed

**Found by** an independent model that tested the fixes for private truckers, in three forms, each with the exit code 0. A gate-out that had been a gate-in
dropped its new trucker. A move that a manual correction had made a gate-in shared one. A row that became a gate-in kept its earlier trucker, and so stayed `departed`.

**Cause.** The resolver took a move for an arrival if any of its rows was one, which was a regression in the first form. It knows no entry, and its empty value changes nothing.

**Fix.** The last row with an event type decides, and the reconciler lets the entry's own type override that. A correction to an arrival clears the
outside party if that is a trucker, or that of a departure. Arrivals that are already recorded do not change.
A departure's row with a new outside party is held as `ledger_changed` if a manual correction has made its entry an arrival, which the first fix missed.
An arrival's row keeps its trucker private whatever its entry has become.

**Tests.** `TestTruckerFollowsThePresentEventTypeOfItsMove`, `TestDepartureRowAddsNoTruckerToAManuallyCorrectedArrival`.
