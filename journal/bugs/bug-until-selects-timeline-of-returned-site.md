# After the lost site had run again, `--until` restored its timeline

**Found by** an independent model that tested backups.

**Symptom.** A restored company wrote during an outage of the archive. The lost site later ran for 3 s. A restore to a time within the outage gave the lost site's ledger, without an error.

**Cause.** Only a restore past the end of the selected timeline looked for one that had begun but had no base backup yet. The returned site's election had moved that end.

**Fix.** Each restore without `--timeline` makes that check, and asks for `--timeline`.

**Test.** `TestTimeAfterARestoreIsRefusedAlthoughTheLostSiteHasReturned`.
