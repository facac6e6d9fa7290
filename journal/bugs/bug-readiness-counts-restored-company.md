# The statement of a company that was restored afterwards enacted a change that ended the quorum

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A company was ready for a waiting change, and was then restored, which retired its key. Another company returned and
signed, the change was enacted, and shared writes stopped.

**Cause:** The last signer asked a ready company only whether it had a leader.

**Fix:** It also asks whether the company could still vote after the change, on a new link service. Nodes of earlier releases close
that stream, which counts as a yes, because otherwise no change could be enacted during an upgrade.

**Test:** `TestStatementOfARestoredCompanyEnactsNoChangeThatEndsTheQuorum`.
