# The Go SDK sent a committed batch again under a new id

**Found by:** an independent model that followed up known leads.

**Symptom:** After an offline recovery, one transaction of a pending batch referred to a lost position. The rest of the batch then
ran twice.

**Cause:** The SDK takes `invalid_transactions` as proof that no node can have admitted the request, but the check of references
depends on the state.

**Fix:** The node looks the id up first ([details](bug-retry-after-reader-removal.md)). A refusal that depends on the state no
longer has `invalid_transactions`, because an earlier attempt can still be on its way to the log. The SDK also never forgets a
`PENDING` answer. The cost: if such a transaction is in a batch whose connection broke, the whole batch ends as pending. Resending
the rest under the same id was rejected, because `PendingError.Index` would be ambiguous.

The reproduction also restarts the only node while a confidential remark is `PENDING`. For a time that dropped the remark, which waited in memory
for a [confirmation of its readers' keys](bug-replaced-encryption-key-opens-later-entry.md). Such a request now
[enters the company log](bug-pending-custody-request-is-dropped.md).

**Test:** `TestBatchThatANodeHasAdmittedIsNeverSentUnderANewID`, `TestRefusalAppliesOnlyToAnUnknownRequest`,
`TestRequestThatWaitsForItsReadersRunsOnceAfterItsNodeWasKilled`.
