# Annulled events stayed in the DCSA feed

**Found by** an independent model that followed up known leads.

**Symptom.** The gate-in of an annulled registration was still listed, and the history called it effective.

**Cause.** An annulment withdrew no record.

**Fix.** It withdraws the false claim's moves with the new state `annulled`, and the feed names their ids in
`Nerova-Retracted-Events`. The feed reads the container's whole history for an annulment.

**Tests.** `TestPollersDropEveryEventThatIsNoLongerTrue`.
