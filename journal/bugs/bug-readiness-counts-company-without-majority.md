# The statement of a company that had lost its majority enacted a change that ended the quorum

**Found by:** an independent model that tested the fix for stale readiness statements.

**Symptom:** A company was ready for a waiting change, and then lost two of its three nodes. Another company returned and signed, the change
was enacted, and shared writes stopped.

**Cause:** The last signer took a ready company for up if any one of its nodes completed a handshake.

**Fix:** The node that answers first has a majority confirm its leader, and reports if that fails. This is a new link service. Nodes of
earlier releases close its stream, which counts as up, because otherwise no change could be enacted during an upgrade.

**Test:** `TestStatementOfACompanyWithoutAMajorityEnactsNoChangeThatEndsTheQuorum`.
