# A later page had an offer that had expired

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** In an idle consortium, a list of offers had one that expired before the list began, unless it was on the first page.

**Cause:** Only an overdue item on the present page advanced the shared time, but later pages keep the time of the first.

**Fix:** The first page also checks the next 1,000 items. A longer list advances the shared time if that is over 1 s old, which in an
idle consortium costs one round of consensus. We rejected judging a later page by a later time, because its offer may have been
accepted since the first page.

**Test:** `TestLaterPageOmitsAnOfferThatExpiredBeforeTheFirst`.
