# An annulled claim hid the true custody

**Found by** an independent model that tested the freight functions.

**Symptom.** After a false registration of day 9 was annulled, `holder --at` counted the true custody of days 1 to 5 from day 9.

**Cause.** The projection kept the false claim's times as a lower bound, although the contract forgets them.

**Fix.** No time limits another across an annulment, and the false claim's custodies are removed. An annulment is also the way to
free the container of a removed company, whose history is true, so there the earlier custodies stay. The configuration of the
annulment's own epoch decides which case it is; the present one would change the answer when a company leaves or returns.

**Tests.** `TestAnnulledClaimHidesNoTrueCustody`, `TestAnnulmentOfARemovedCompanysContainerKeepsItsEarlierCustody`.
