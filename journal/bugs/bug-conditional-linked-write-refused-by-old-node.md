# A node of 0.2.0 called the retry of a committed request malformed

**Found by:** an independent model that tested the core.

**Symptom:** During a rolling upgrade, a new node committed a handoff whose `put` had an `expected_version`. A node of 0.2.0 answered its retry with
`INVALID_ARGUMENT`, from which a client concludes that nothing was written.

**Cause:** The new form was admitted before every node of the company knew it.

**Fix:** It is `UNAVAILABLE` until the rules of apply reach version 4, or the consortium runs rule version 3. A known id still gets its first results.

**Test:** `TestConditionalLinkedWriteWaitsUntilEveryNodeAdmitsIt`.
