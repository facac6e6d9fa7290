# A wrong clock got retained backups deleted

**Found by:** an independent model that tested clocks.

**Symptom:** A leader that was 8 days behind for a second got all earlier base backups deleted. An empty ledger under a
slow clock deleted the backups of the earlier ledger.

**Cause:** Pruning trusted one base backup's time, and ledgers were ordered by the time of their first lineage.

**Fix:** An object expires only if its node's clock and the store's agree. A ledger is identified by its first lineage.
It expires another ledger only if it was restored since, and neither the lineages nor either clock show it as the later
one.

**Cost and limits:** In a copy of an archive, nothing expires for one retention.

**Test:** `TestSlowLeaderChangesNeitherRetentionNorRestores`, `TestEmptyLedgerWithASlowClockExpiresNoEarlierOne`,
`TestWrongStoreClockExpiresNoRetainedObject`.
