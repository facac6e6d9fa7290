# A later page had an offer that had expired

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** In an idle consortium, a list of offers had one that expired before the list began, unless it was on the first page.

**Cause:** Only an overdue item on the present page advanced the shared time, but later pages keep the time of the first.

**Fix:** The first page also checks the next 1,000 items. A longer list always advances the shared time, which
costs one round of consensus; a tolerance of 1 s still showed the offers that had expired within it. We rejected judging a later page by a later time, because its offer may have been
accepted since the first page.

**Test:** `TestLaterPageOmitsAnOfferThatExpiredBeforeTheFirst`, `TestListBeyondTheLookaheadNeedsThePresentSharedTime`.
