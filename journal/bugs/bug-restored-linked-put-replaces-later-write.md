# After a restore, the put of a finished handoff replaced a later write

**Found by** an independent model that tested the operator's tools.

**How it showed.** A handoff with `put booking=delivered` was pending during a backup, and was then acknowledged. After a restore from that
backup, a client wrote `booking=invoiced` before the company had fetched the handoff. The catch-up then ran the put again.

**Cause.** The backup's outbox holds the linked writes, and apply runs them at the transfer's marker, whichever generation sent its batch.

**Fix.** The rules of apply are frozen, so the restore changes the outbox instead. It makes each such write conditional on its record's version in
the backup. A write to a record that has changed since is rejected with `version_mismatch`, which a retry reports.

**Cost.** That also rejects the write of a transfer that had not committed before the loss. The restore cannot know which have, because it may
reach no other company. [Some writes remain unprotected](../limits-without-a-fix.md).

**A second path,** found by an independent model that tested the core, was the client's retry before the catch-up, of a request that the backup
lacked. A node cannot tell that from a new request, so it now refuses both until the company's [new key is approved](bug-catch-up-after-restore-ends-early.md). Neither could commit before then.

**Tests.** `TestLinkedWriteOfABackupKeepsAWriteFromAfterTheRestore` and `TestRetryBeforeTheCatchUpAfterARestoreRepeatsNoLinkedWrite`.
