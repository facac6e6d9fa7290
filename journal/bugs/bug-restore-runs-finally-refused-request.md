# A finally refused request ran by itself after a restore

**Found by:** an independent model that tested the known bugs.

**Symptom:** A movement was pending in a backup, and was then refused for good. The client sent it under a new id. After a
restore, the leader prepared the deferred copy, and every ledger had the movement twice.

**Cause:** The refusal was only in the company's own log, which the restore lost, while the backup kept the request.

**Fix:** Under apply rules 6 and from rule version 3 on, the refusal of a deferred request enters the outbox under the request's
id, as one empty custody transaction that every company rejects. It is final only once that entry is marked. The batch's request
list marks it, so a restored company drops its copy, also from the outbox, as it does for a commit. A batch without a transaction
cannot carry a request list, which is stored in its transactions' entries. Dropping all deferred requests at a restore would lose
pending ones. A refusal that replaces no deferred request is still lost like a private write: nothing runs by itself then, and an
entry for each would make every final refusal wait for the consortium.

**Cost:** The refusal waits for the consortium, and other companies see one entry with the code `malformed`. Its id conflicts with
other contents. A restore loses the text of its cause.

**Test:** `TestRefusalOfADeferredRequestSurvivesARestore` and `TestFinallyRefusedRequestOfABackupNeverRuns`. `TestRestoreSeeds`
now exempts neither such a refusal nor one from before the backup.
