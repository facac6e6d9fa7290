# A filter by action missed the disclosure of an offer

**Found by** an independent model that tested the fixes of custody.

**Symptom.** A prefix owner's copy under `action=accepted` kept an event without the details of its offer.

**Cause.** The filter was compared with the action of the disclosed entry, which is `offered` or `requested`.

**Fix.** Those count as `accepted`, and a proposed correction as `corrected`.

**Tests.** `TestAcceptanceSelectsTheLateDisclosureOfItsOfferToThePrefixOwner`.
