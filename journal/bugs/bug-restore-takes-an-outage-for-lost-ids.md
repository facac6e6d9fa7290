# A restore took an outage of the archive for a loss of request ids

**Found by** two independent models that read the restore; tests confirmed it.

**Symptom.** If a few reads of the archive failed, the restore of a ledger without its id tables succeeded without ids that the private chain had.
Without a journal, it omitted the rows that refuse a lost id, so a retry ran again.

**Cause.** The reader that passes over damaged entries passed over every failed read.

**Fix.** It reports the cause. A restore fails for any but damage, unless `--accept-lost-segments` is given or other companies supply the entries.

**Tests.** `TestRestoreTakesNoOutageOfTheArchiveForALossOfTheJournal`, `TestRestoreWithoutAJournalOmitsNoLostWriteInAnOutageOfTheArchive`.
