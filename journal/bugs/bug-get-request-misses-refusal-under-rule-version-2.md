# Before rule version 3, `GetRequest` returned a pending request's refusal as `NOT_FOUND`

**Found by** the model that [restricted that answer](bug-get-request-reports-refusal-of-other-contents.md) to ids that are used up.

**Symptom.** A client that polled a pending request never got a final answer, also in a removed company.

**Cause.** Only the refusal's shared entry used up the id, and that needs a request list and an active member.

**Fix.** Under apply rules 6, a second row of the refusal uses it up otherwise. A row among the request ids would have no chain index, by which a rebuild dates those.

**Still open.** [While a company has a node of 0.4.0](../limits-without-a-fix.md).

**Test.** `TestRefusalOfADeferredRequestUsesUpItsIDUnderRuleVersion2`.
