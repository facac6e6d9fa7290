# A new company joined from a snapshot of abandoned entries

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** After an offline recovery, a company with a contacts file from before the fork loaded the snapshot of the
company that held the abandoned entries, although that company knew of the recovery.

**Cause:** The record of the abandonment stopped only the agent's messages, and not the service for joining companies.

**Fix:** Every node of such a company refuses to offer a snapshot. It still answers requests for chunks and entries,
because the requester verifies those against a root that it has from elsewhere.

**Test:** `TestCompanyWithAbandonedEntriesOffersNoSnapshot`.
