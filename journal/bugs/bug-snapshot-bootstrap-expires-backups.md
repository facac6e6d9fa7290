# A second bootstrap from a snapshot deleted the first ledger's backups

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** After the retention, the archive held only the new, empty ledger, and a restore of it succeeded.

**Cause:** A ledger's origin was its first lineage. A bootstrap from a snapshot opens that one itself, from the
snapshot's root and without a time, so both ledgers had the same origin.

**Fix:** That lineage and its weave entry count as part of the empty ledger, and the origin is the next one. No format
changes, so this also holds for the archives of 0.4.0.

**Test:** `TestSecondBootstrapFromASnapshotExpiresNoEarlierLedger`. `TestRestoreOfAJoinedLedgerSupersedesIt` guards the
opposite case.
