# A restore without request ids dropped intact writes, and ran a retry twice

**Found by** an independent model that tested the known bugs. Independent models that tested requests broke the first three fixes.

**Symptom.** Every node had lost one file of request ids, in a company without an archive. The runbook's restore dropped five puts that every log held.
A client's later retry of an increment ran again.

**Cause.** That table was the only copy of the ids, and only it makes a node skip a logged retry. Without it, the restore stopped at the first
request whose payload was in the chain already. It then forgot the lost ids instead of refusing them.

**Fix.** From apply rules 6 on, [the private chain has the rows too](../request-journal.md), and those of final refusals. The nodes rebuild them exactly, and need no restore.
Without a journal, a restore takes the shared ids from the request lists of the shared chain (`TestLostSharedIDThatNoJournalHasRunsOnce`).

**Failed attempts.** Each guessed at the lost ids, and each remains only for ids that no journal has, apart from the first.

| Attempt | What broke it |
|---|---|
| Each log frame lists the retries that were skipped since the previous one. | A node answers before that frame, so the restore still stopped in the last 100 ms before a crash. |
| The restore refuses the unknown UUIDv7 ids up to its own time. | Ids without a date, or dated ahead. |
| For one window, it refuses an undated private request that starts with a lost transaction. | Shared ids, which never expire, and whose payloads repeat. A slow clock also misled its search for the window's start, which now scans (`TestLostIDIsRefusedAlthoughALaterLeaderHadASlowClock`). |
| A row has the first and the last future date of the lost ids. | One id an hour ahead and one a month ahead refused the new writes between them, and the latter ran again after a day. |

**Cost.** About 30 bytes of the private chain for each request, and a new kind of entry.

**Still open.** [Private ids that are lost before apply rules 6](../limits-without-a-fix.md).

**Tests.** `e2e.TestCompanyRebuildsTheRequestIDsThatEveryNodeHasLost`, `TestRestoreWithoutRequestIDsKeepsEveryWriteAndRepeatsNone`,
`TestLostSharedRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore`, `TestLostIDsOfAnHourAndAMonthAheadRefuseNoNewWrite`, and `replica/request_journal_test.go`.
