# A log repair kept a rebooted company from electing a leader

**Found by** an independent model that tested the storage, as the [cost of an earlier fix](bug-log-repair-spreads-a-diverged-ledger.md).

**Symptom.** Three nodes rebooted, and one had a damaged entry that the others had trimmed. No leader was elected until an operator vouched for the other two.

**Cause.** The election needed all three. The damaged node did not vote until it had copied a ledger, and a copy needs a leader's comparison.

**Fix.** While it waits for that copy, the node votes and answers heartbeats like an unverified one, for a candidate that has committed the damaged entries.
It accepts no entry, so the leader commits, and compares the ledgers, only with a majority of intact logs. The engine reads no damaged entry, and no message changes.

**Still open.** With the third node down, the company [waits](../limits-without-a-fix.md#open-and-no-fix-exists).

**Tests.** `companylog.TestLogRepairObtainsALedgerCopyAfterARebootWithoutAVouch` and `TestStateIsOfferedForALogRepairOnlyAfterAComparison`.
