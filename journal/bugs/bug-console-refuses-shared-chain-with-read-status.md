# The console refused the shared chain to a token with `read_status`

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** With `read_shared` and `read_status`, the Ledger page was empty and asked for `read_all`.

**Cause:** The page took the private position from the status, and failed on the private lane.

**Fix:** If that lane is refused, the page shows the end of the shared chain.

**Test:** `TestTokenOfSharedDataAndStatusSeesTheSharedChain`.
