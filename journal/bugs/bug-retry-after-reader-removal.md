# The retry of a committed request was refused as invalid

**Found by:** an independent model that tested the clients.

**Symptom:** After a reader had left the consortium, repeating a request that named it gave `INVALID_ARGUMENT` and "nothing was
written".

**Cause:** Checks against the present state ran before the request id was looked up, which happened only in apply.

**Fix:** Every refusal after the transactions are encoded goes through `Service.AnswerRefused`, which returns the first results if
the id is known with the same digest. A permanent refusal needs a linearizable lookup, so it costs a read index and becomes
`UNAVAILABLE` without a leader. An overload skips the lookup. Looking up every request first was rejected, since only refusals
need it.

**Test:** `TestRefusalAppliesOnlyToAnUnknownRequest`, `TestRepeatedRequestGetsItsFirstResultsAfterItsReaderWasRemoved`.
