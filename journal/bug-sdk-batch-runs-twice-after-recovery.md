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

**The reproduction's setup no longer holds.** It sends a confidential remark during an outage, restarts the only node, and requires
that the remark commits while the client is suspended. Since the node [confirms the readers' keys](bug-replaced-encryption-key-opens-later-entry.md)
first, such a request waits in memory, and the restart drops it. `PENDING` never promised more: the request may commit, and its
repetition runs it once. Logging it earlier would need a new log record with the plain text, which earlier nodes cannot apply. With a
public remark, which enters the log at once, the unchanged assertions pass. With the confidential one and without that requirement,
the remark is recorded once and only the mistyped release fails.

**Test:** `TestBatchThatANodeHasAdmittedIsNeverSentUnderANewID`, `TestRefusalAppliesOnlyToAnUnknownRequest`,
`TestRequestThatWaitsForItsReadersRunsOnceAfterItsNodeWasKilled`.
