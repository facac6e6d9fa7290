# A site that had once been restored deleted the backups of a later empty restore

**Found by:** an independent model that tested backups.

**Symptom:** An old site of generation 2 returned, and deleted the only backups of a `restore --without-backup` of generation 3.

**Cause:** Any restore in a ledger counted as an operator's return to it, even one that preceded the other ledger's origin.

**Fix:** That restore must follow the other ledger's origin, and the site's generation must not be the lower one. If a wrong clock
hides that order, both timelines stay, and a restore needs `--timeline`.

**Test:** `TestRestoredSiteNeverExpiresALaterRestoreWithoutABackup`.
