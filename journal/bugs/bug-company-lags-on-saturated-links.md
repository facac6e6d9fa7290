# A company fell ever further behind on saturated links

**Found by:** an independent model that checked the system under faults.

**Symptom:** On links of 20 kB/s with twice the load that they carry, one company applied nothing for 18 s, and lagged by up to 28 s.

**Cause:** The quorum advances with each origin's fastest n - f links, so the members behind the others fall behind without limit. Once a
slot was certified, the origin skipped its batches, and such a member fetched all of the slot's entries over the same full links, asking
more sources at each timeout.

**Fix:** An origin releases each batch to all links together, keeps their queues short, and sends requested data first. A member does not
fetch what its origin is still delivering. While more than f companies are congested, fetches and the proposer get longer timeouts, and
nothing is proposed early. Payload that stays late ends a link's second copies. Shorter queues alone made it worse, because the proposer
then fell behind and was replaced. A faulty member can now idle saturated links for up to half of the time, but cannot delay a batch that
the quorum's links take at once.

**Test:** `TestEveryCompanyKeepsUpWhenUnequalLinksCarryHalfTheLoad` and `TestPayloadThatStaysLateEndsCopiesWithoutAnyDelayOfControl`.
