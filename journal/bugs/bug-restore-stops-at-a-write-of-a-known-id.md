# A restore that had lost some request ids stopped at writes that could be no retry

**Found by** the model that checked the argument for that restore's limit.

**Symptom.** Without a journal, the restore dropped the logged writes from a new request on, if any entry of the ledger had equal contents. For a movement, the same kind and container sufficed.

**Cause.** It compared the request with all entries, also those whose ids had survived.

**Fix.** The entries of a lost id belong to no stored one, so it compares only with the others.

**Cost.** It reads the id tables once more.

**Still open.** [A request that equals one whose id is lost or has expired](../limits-without-a-fix.md).

**Test.** `TestRequestThatEqualsOnlyWritesOfKnownIDsIsNoPossibleRetry`.
