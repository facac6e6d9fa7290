# An edit restored a departure under a hold that the container's row did not show

**Found by** an independent model that tested the clients under rule version 3.

**Symptoms.**

- A request with a gate-in was accepted with an earlier gate-out. Under a hold, a new time for the transfer made the gate-out the current move.
- After the upgrade to version 3, two concurrent retractions restored a gate-out that version 2 had recorded.
- The retraction of a departure that follows another was `not_correctable`, and not `on_hold`.

**Cause.** The contract knows of departures only by one flag. That flag did not apply to the correction of a transfer, and version 2 set it only for an outside party.

**Fix.** The sender's node marks such an edit with presence bit 20, and the contract then treats it as a departure. A proposal keeps the mark
until its confirmation. In the first two cases the mark depends on neither the holds nor the current move, so no race evades it.
Applying the flag to every transfer, or to every custody from before the upgrade, was rejected: a hold would then block ordinary corrections.

**Cost.** Under a hold on a custody with a departure, an accepted request that is an event of its own gets no new time, even a harmless one. The node reads one or two entries for the new
time of a transfer, and a custody from before the upgrade once for each request that edits it. Rule version 2 keeps the first fault.

**Tests.** `TestHoldCoversADepartureOfRuleVersion2AfterTheUpgrade`, and the cases "under a hold" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
