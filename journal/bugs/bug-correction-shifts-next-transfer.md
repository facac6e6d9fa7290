# A corrected time shifted the next transfer

**Found by** an independent model that tested the freight functions.

**Symptom.** Two companies corrected their transfer from day 1 to day 10. `holder --at` then also moved the next transfer, of day
5, if a seal of that one had been corrected, or if the time belonged to a separate offer.

**Cause.** A transfer bounded its predecessor only while it had no correction of any kind.

**Fix.** The projection applies each time in the order of the chain, and limits it to the starts that its neighbours have then.
When a neighbour moves away, a limited transfer follows up to its own time. Letting the later transfer always win was rejected,
because its correction would then shift the earlier one. No outcome or format changes.

**Tests.** `TestCorrectedTimeStopsAtANeighbourThatWasCorrectedToo`, `TestCorrectedTimeOfASeparateOfferShiftsNoLaterTransfer`.
