# A gate-in with a trucker was departed

Found by an independent model that imported public terminal reports. The suggested flags for `Trucker` made the trucker the outside party of arrivals too.

**Cause.** The column was shared whatever the event type.

**Fix.** A column whose header names a trucker stays private in an arrival. Dropping every outside party of an arrival was rejected, since a gate-in at an outside depot has one.

**Cost.** Entries that are already recorded are not corrected.

**Tests.** `TestTruckerOfAnArrivalStaysPrivate`.
