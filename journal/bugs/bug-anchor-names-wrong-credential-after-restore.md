# After a restore, an anchor entry named the wrong credential

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A restored company took a shared write before it had caught up. The documented lookup by batch number then attributed a
transaction of the lost generation to that write's token, and found no sender for the write itself.

**Cause:** The anchor entry recorded the senders under a batch number that the lost generation had used. The batch later took another
number, which no entry recorded.

**Fix:** From a restore until the first batch of the new generation is executed, anchor entries have no senders. The log lane keeps
them, and records them in a second anchor entry once the batch has its final number. That entry opens no anchor. A new anchor for each
new number was rejected, because a later restore recognizes a batch by its anchor.

**Cost:** One more private entry for each such batch, and a field in the log lane's metadata, both under version 4 of the company's rules.
Entries that earlier versions wrote stay as they are.

**Test:** `TestAnchorEntriesNameSendersOnlyUnderTheFinalBatchNumber`.

Another independent model found the same symptom after `backup restore --without-backup`, before its release. The new ledger began at
version 1 of the company's rules, and now begins at version 4 (`TestRestoreWithoutABackupNamesNoSenderUnderALostBatchNumber`).
So does a restored backup of 0.1.0 (`TestRestoreOfARuleVersion1LedgerWithholdsSendersAndKeepsRequestIDs`).
