# The statement of a company that had gone down enacted a change that ended the quorum

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A change of a signing key that its company lacked waited, as it should. One ready company then went down and another returned.
Its statement enacted the change, and shared writes stopped.

**Cause:** A statement counts at any age, and the last signer counted every company that completed a handshake, also one that could not
vote.

**Fix:** If a company that is ready does not answer, a leader signs only when a quorum is up and either ready or says that it could vote.
Counting ready companies alone was rejected, since two that both return would then wait for each other. Earlier programs do not answer that
query, so the change waits for them to sign. A leader also signs no new rule version while a connected node of its company lacks it.

**Test:** `TestStatementOfACompanyThatIsDownEnactsNoChangeThatEndsTheQuorum` and `TestCompanyIsNotReadyForRulesThatAConnectedNodeLacks`.
