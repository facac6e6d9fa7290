# The console refused shared data to a `read_shared` token

**Found by** an independent model that tested the console in a browser.

**Cause.** The lists took the company's name from the status, and the ledger page its last position. That token cannot read the status.

**Fix.** Both then come from the end of the shared view.

**Test.** `console.TestTokenOfSharedDataSeesItWithANoticeThatItMayBeOld`.
