# A restore without request ids dropped intact writes, and ran a retry twice

**Found by** an independent model that tested the known bugs.

**Symptom.** Every node had lost one file of request ids, in a company without an archive. The runbook's restore dropped five puts that every log held.
A client's later retry of an increment ran again.

**Cause.** The log holds a retry like any other request, and only the table of ids makes a node skip it. Without that table, the restore stopped at the first
request whose payload was in the chain already, such as a second increment of one key. It then forgot the lost ids instead of refusing them.

**Fix.** Whether a logged request was a retry cannot be derived afterwards, so each node now records it. The hard state of each frame lists the records
that were skipped since the previous frame, and the range of entries for which that list is complete. In that range, the restore skips exactly those and runs all others,
so every write keeps its position. The restored company refuses the unknown UUIDv7 ids up to the date of the last lost one as expired.

**Rejected.** Running or skipping a doubtful request on a guess shifts the positions and can change the outcomes of all later writes. A stored digest of the state
would detect a wrong guess, but needs a rollback for each one.

**Cost.** The hard state has format version 3, which 0.4.0 refuses. An idle follower can write one more frame after it has applied an entry.

**A first limit.** Every frame repeated the last 128 retries, so the restore still stopped before those. A replay now collects the lists of all frames.

**Ids without a date.** Their transactions are in the chain. The restore stores a row for each private transaction of the last window that no id covers, and
the company refuses an unknown undated id as expired if its request starts with one. Refusing every unknown undated id would stop the programs that choose
their own ids for a day. The rows exist only after a restore, which starts apply rules 6. Each undated private request costs one more lookup, and a new
request that equals a lost one needs a UUIDv7 during that window.

**Ids that are dated ahead.** An independent model that tested requests found that these ran again too, because the refusal by date ends at the restore.
A permanent row now has the first and the last lost date. An unknown id between them is refused if its request starts with a lost transaction, or once its date is a
quarter of the window ago (`TestLostRequestIDThatIsDatedAheadRunsOnceAcrossARestore`). That model then found that the row, which had only the last
date, let one id far ahead refuse new writes of the present (`TestLostIDThatIsDatedFarAheadRefusesNoNewWrite`).

**Still open.** The [last 100 ms before a crash, undated shared ids, and ids far ahead](../limits-without-a-fix.md).

**Tests.** `e2e.TestRestoreWithoutRequestIDsKeepsEveryWriteAndRepeatsNone`, `TestRestoreWithoutRequestIDsKeepsTheWritesBeforeManyRetries`,
`TestLostRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore` and `companylog.TestReplayKnowsTheRetriesOfEveryEntrySinceTheFlush`.
