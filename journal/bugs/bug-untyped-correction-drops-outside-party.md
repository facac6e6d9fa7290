# A correction without an event type loses its shared outside party

**Found by** an independent model that tested the fixes of the import.

**Symptom.** A gate-in has a private trucker. A later row with an empty `event_type` and a declared depot column corrects the time, but the depot is not recorded.

**Cause.** The fix that keeps such a row's trucker private, `isUntypedEdit` in `omitPrivateTrucker`, clears the outside party whichever column supplied it.

**Fix.** The parser marks the value of a trucker's column in a row without an event type too, so the resolver clears only that one.

**Test.** `TestRowWithoutAnEventTypeSharesAnyOutsidePartyButTheTruckerOfAnArrival`.
