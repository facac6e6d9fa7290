# Dead proposals stayed open, and expired offers named a later entry

**Found by** an independent model that tested the console.

**Symptom.** A proposed reversal still awaited an answer after the container had moved on. An offer that had run out was shown as
ended by the next one.

**Cause.** The projection ended proposals only by time, and offers only by a later entry.

**Fix.** A holder change ends proposed reversals, and a reversal ends the proposals on its transfer, also in the list of
corrections. A later entry is named only if the time had not run out.

**Tests.** `TestProposalsThatCannotBeConfirmedExpire`, `TestOfferThatHadRunOutNamesNoLaterEntry`. In the browser,
`TestProposedReversalExpiresWithTheNextHandoff` and `TestExpiredOfferNamesNoLaterOffer`.
