# One batch of proofs held every company's shared lane

**Found by:** a model that reviewed the protocol.

**Symptom:** Ten thousand corrections with proofs took over a second on every node, within the default quota.

**Cause:** Each proof had its signatures verified, and a batch pays its cost only after it is ordered.

**Fix:** A certificate is verified once in a slot, which changes no outcome and serves an honest request under any version. From rule
version 3 on, a sender's new certificates also have a rate limit of 128 at once and 500 a second. A higher cost would make such a batch
rarer but no shorter, and voters that refused it would stop its origin's sequence for good.

**Test:** `TestOneSlotVerifiesFewCertificatesOfOneSender`, which is expected to fail under rule version 2.
