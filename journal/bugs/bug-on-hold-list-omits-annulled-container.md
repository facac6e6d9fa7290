# The list of holds omitted an annulled container

**Found by** an independent model that followed up custody leads.

**Symptom.** `container list --on-hold` lacked a hold that `container show` had, and that still blocked moves.

**Cause.** Every list required a holder.

**Fix.** The filter `on_hold` does not.

**Tests.** `TestListsKeepAContainerAfterALongCustodyAndItsHoldAfterAnAnnulment`.
