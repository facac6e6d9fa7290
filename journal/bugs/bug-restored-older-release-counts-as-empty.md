# A restored ledger of 0.3.0 counted as an empty one

**Found by:** an independent model that tested backups.

**Symptom:** `--from-archive` reported a branched history for good, and the old timeline never expired.

**Cause:** The first lineage dated a ledger, and this one got it at the restore.

**Fix:** Only a lineage that was opened on an empty chain is an origin. A ledger without one is older than every
continuous backup.

**Test:** `TestRestoredLedgerFromBeforeLineagesSupersedesItsUpgrade`.
