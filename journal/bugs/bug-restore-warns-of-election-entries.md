# A restore from a gracefully stopped node warned that it may lack the last writes

**Found by** an independent model that tested backups.

**Symptom.** After a company was stopped, two of three ledgers gave that warning, although no write was missing. The runbook says to choose a ledger without one.

**Cause.** The stopping leader hands over, and the entries of that election are not known to be committed.

**Fix.** Such entries count only if they have a record other than the agent's.

**Tests.** `TestReplayIsCompleteWithoutAnUncommittedEntryThatHoldsNoWrite`, `TestOnlyAnEntryOfAgentRecordsHoldsNoWrite`.
