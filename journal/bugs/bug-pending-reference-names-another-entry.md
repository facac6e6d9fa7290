# A pending reference to a lost entry named another entry after an offline recovery

**Found by** an independent model that tested the operator's tools, as a lead. The model that fixed it reproduced it.

**How it showed.** Between steps 1 and 4, a client sent movements, and then the retraction of a lost entry. The recovery gave that index to one of the
movements, which was retracted.

**Cause.** A payload holds only the index of its reference, and a node can refuse a lost position only once it knows the recovery.

**Fix.** A node without an approved signing key, as every participant is from step 1 on, answers `UNAVAILABLE` if it lacks the referenced entry.
A request that was [pending before step 1](../limits-without-a-fix.md) is not covered.

**Cost.** After an ordinary restore, such a request is `UNAVAILABLE` instead of `PENDING` until the catch-up reaches the entry.

**Tests.** `TestRestoredCompanySendsNoReferenceToALostEntry`, `TestIntactCompanySendsNoReferenceToALostEntry`.
