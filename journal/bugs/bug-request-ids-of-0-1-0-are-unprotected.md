# The request ids of 0.1.0 had neither a second copy nor a refusal

**Found by** an independent model that tested upgrades.

Those ids stay in tables of their own for one window after the upgrade.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A company that had lost its state files stayed down, although all nodes ran 0.5.0. | The journal copied only the later tables. | It copies those too, with their expiry buckets, by which a rebuild selects the live ones. That changes apply rules 6. | `TestJournalHasTheRequestIDsOfRuleVersion1` |
| After the restore of such a ledger, a retry ran again and replaced a later write. | The restore took the lost ids' dates and number from the metadata, which has neither for these. | It assumes every date up to three quarters of a window ahead. A ledger that is still under apply rules 1 gets the latest rules first. | `TestRestoreRefusesTheLostRequestIDsOfRuleVersion1` |

**Cost.** After that restore, a new private write that equals a lost one is refused for up to 18 hours, also under a UUIDv7 id.
