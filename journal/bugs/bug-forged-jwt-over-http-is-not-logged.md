# An HTTP request with a forged JWT was missing from the node's log

**Found by** an independent model that read the fix for [gRPC calls](bug-forged-jwt-is-not-logged.md).

**Symptom.** While the issuer is down, a JWT with an unknown key or a wrong signature gets 503, and the node's log has no line for it.

**Cause.** For HTTP, only the answer's code decided whether a request counted as a refusal.

**Fix.** Every request whose credential is not accepted counts as one, within the rate limit of refusals.

**Test.** `TestHTTPRequestWithAnUnknownKeyIsInTheNodesLog`.
