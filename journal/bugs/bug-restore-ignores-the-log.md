# A restore from a node's ledger lost the writes after its last flush

**Found by:** a model that read the change that lets a restore use `discarded-N`.

**Symptom:** After a crash, up to a minute of acknowledged writes was missing from the restored company, although the node's log held them.
The same happened with the `ledger` directory of a killed node.

**Cause:** The restore read only the ledger.

**Fix:** `backup restore` and `backup verify` apply the log of the same data directory to their copy, before the new generation starts. The
writes thus keep their positions, versions and request ids.

Only entries that the log proves to be committed are applied. The tail of a deposed leader would put other writes at acknowledged positions.
Nodes without a state still elect a leader and commit their tails, so this leaves out nothing while a majority of the logs survives.

If the log holds the retry of a request whose id is lost, that retry runs again. The restore refuses that where the segments show it, since
the replayed entries then differ from the stored ones. Beyond the segments, [nothing can show it](../limits-without-a-fix.md).

**Tests:** `TestRestoreFromADiscardedLedgerKeepsTheWritesAfterItsLastFlush`, `TestRestoreAfterACrashAndTheLossOfAllStateFilesKeepsEveryWrite`,
`TestRestoreRefusesALogThatWouldRunARetryAgain`, `TestReplayLeavesOutTheEntriesOfADeposedLeader`, `TestReplayEndsBeforeADamagedEntry`.
