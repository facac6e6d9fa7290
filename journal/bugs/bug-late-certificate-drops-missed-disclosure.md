# A late certificate dropped a missed disclosure

**Found by** an independent model that read the clients. It was not reproduced on running nodes.

**Symptom.** Under rule version 4, a pending correction that a disclosure had overtaken would not reach that recipient.

**Cause.** The node looked up the request once, and gave up if it was still pending, as it is for over 5 s when its certificate is late.

**Fix.** It looks the request up until it is final, refused or unknown.

**Test.** `TestMissedDisclosureWaitsForALateCertificate`.
