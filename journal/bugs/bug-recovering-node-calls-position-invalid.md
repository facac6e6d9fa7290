# A recovering node called a valid position invalid

**Found by:** an independent model that tested the system, as a lead.

**Symptom:** A node that had yet to copy a restored company's ledger answered a receipt request with 400, so clients did not try another node.
Every read with a position did the same.

**Cause:** The node resolved the position against its own older generation before it checked whether it serves.

**Fix:** A node that does not serve answers 503 for a position that it cannot resolve.

**Test:** `TestNodeThatAwaitsTheRestoredLedgerCallsNoPositionInvalid`.
