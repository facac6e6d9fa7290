# A company passed on entries that it knew to be abandoned

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** After an offline recovery, a company with intact data first reached only the holder of abandoned entries.
It fetched them, and then needed a restore too.

**Cause:** Learning of the abandonment changed only the holder's status, and only while the evidence was connected.

**Fix:** The holder commits a write that records the abandoned index, which earlier executables ignore. From then on it
exchanges only heartbeats, also after a restart.

**Still open:** A holder that has not heard of the recovery passes the entries on. They have valid certificates, so the
receiver cannot tell them from an ordinary catch-up. Requiring 2f + 1 reachable companies for each catch-up would stop
a company from following the chain in a partition.

**Test:** `TestCompanyNeverPassesOnEntriesThatItKnowsToBeAbandoned`.
`TestCompaniesThatMissedARecoveryExchangeNoAbandonedEntries` is expected to fail.
