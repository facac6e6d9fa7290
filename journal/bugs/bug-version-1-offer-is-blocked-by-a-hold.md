# A discharge from rule version 1 could not be accepted under a hold

**Found by** an independent model that tested the freight functions, as a lead.

**Symptom.** A `DISC` offer was made under rule version 1. After the upgrade and a hold, its acceptance was `on_hold`, although a hold lets a container arrive.

**Cause.** Version 1 stored no event with an offer, so later versions had to take it for a departure.

**Fix.** Under rule version 3, the receiver's node attaches a proof of the offer, and the contract takes the event from that. Trusting the
acceptance's own event was rejected, because an offered gate-out would then pass the hold. In a consortium that began under version 1,
each `accept` and `receive` now reads its container on the node first, without a further round of consensus.

**Tests.** `TestDischargeOfferedUnderRuleVersion1IsAcceptedUnderAHold`, `TestNodeProvesAnOfferOfRuleVersion1`.
