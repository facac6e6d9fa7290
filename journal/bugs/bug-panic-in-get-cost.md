# A panic in a custom contract's `GetCost` ended the process

**Found by** an independent model that reviewed the code.

**Cause.** The agent prices each batch, also another company's, and did not recover that call. All other calls of a contract are recovered.

**Fix.** The transaction gets the default cost, on every node alike.

**Test.** `contract.TestPanicOfACosterGivesTheDefaultCost`.
