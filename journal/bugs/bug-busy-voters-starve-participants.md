# Voters at their quotas relayed nothing

**Found by** an independent model that tested the fixes of relays and role changes.

**How it showed.** Each voter sent requests that cost 4 s of its quota, one after another. A participant's write was `PENDING` until that load ended.
No release had this bug.

**Cause.** The first [limit on a relay's debt](bug-relayed-batch-makes-governance-wait-for-quota.md) was 1 s unless an own batch was waiting. A voter
admits its next request at 3 s, so its debt never fell that far.

**Fix.** There is one limit, just above that for own requests. An approval can wait about 2 s behind a carrier, as behind such a request.

**Tests.** `simulation.TestVotersAtTheirQuotasStillRelay`.
