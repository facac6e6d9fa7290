# A request was encrypted completely before its size was checked

**Found by** an independent model that read the code for bad input.

**Symptom.** 10,000 operations with different sets of 100 readers took a million HPKE encryptions, and were then refused. So did disclosures
of many keys.

**Cause.** Only the service checked the size of the prepared request.

**Fix.** The node stops at the operation with which the grants, or the disclosed keys, pass the limit. A refused request thus
costs no more than the largest valid one.

**Tests.** `TestReadersOfOneEventStayWithinTheLimitOfAGrant`. The same reader suspected that `GetHolder` lists corrections without a limit.
They are records of one projection, so there are at most 100,000, and `TestHolderWithTheMostCorrectionsFitsIntoAResponse` shows that those
fit into a response.
