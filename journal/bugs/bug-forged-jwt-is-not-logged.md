# A gRPC call with a forged JWT was missing from the node's log

**Found by** an independent model that tested the fixes of access control, as a lead.

**Cause.** A regression of the fix for a new key under an old id. A wrong signature is `UNAVAILABLE` until the next fetch of the issuer's keys, and
that code counted as a refusal only for administrative calls. An HTTP request waits for the fetch.

**Fix.** Every gRPC call whose credential is not accepted counts as a refusal.

**Test.** `TestReadsWithAnUnknownKeyCountAsRefusals`.
