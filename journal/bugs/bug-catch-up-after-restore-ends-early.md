# The wait after a restore ended early, missed `GetRequest`, and held a private receipt

**Found by** an independent model that tested [that wait](bug-linearizable-read-stale-after-restore.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A private entry's receipt timed out while the other companies were down. This was a regression. | Every receipt counted as shared data. | That of a private position does not wait. | `TestPrivateCallsDoNotWaitForTheCatchUpAfterARestore` |
| A linearizable `GetRequest` called an acknowledged request pending or unknown. | It counted as a private read. | Those two answers wait for the catch-up. | `TestAcknowledgedRequestIsNeitherPendingNorUnknownAfterARestore` |
| After a restore that reached no other company, reads were stale, and a retried handoff's put replaced a later write. | The replay met a key that the restore had not known and so not retired, and took it for the new one. | A key counts only if the node or its leader may sign with it. | `TestKeyThatAnIsolatedRestoreMissedDoesNotCountAsNew` |
| The same put ran again before an offline recovery. | Three restored companies of four took each other for a current quorum. | Linked writes are refused until the new key is approved. They could not commit earlier. | `TestCompaniesThatAwaitARecoveryDoNotCountAsCaughtUp` |
| Reads were stale while a company replayed the time between its removal and its return. | A former member never waited. | It waits until its replay has made no progress for 3 s. | `TestRemovalIsFinalOnlyWhileTheReplayMakesNoProgress`, which covers only the counter |

**Cost.** Until the catch-up, a linearizable `GetRequest` of an unknown private id times out too. Until the approval, each of these checks can read the
key files. A removed company that was restored delays shared reads for 3 s after each start, and answers a linked write with `UNAVAILABLE`.

[Three cases stay open](../limits-without-a-fix.md).
