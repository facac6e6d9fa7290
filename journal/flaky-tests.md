# Rare test failures

CI failed twice on races that passed locally: `node transfer-leadership` just after an election, and an audit just after an acknowledged handoff. We searched for the rest.

## Method

| Method | Runs | Failures |
|---|---|---|
| Single tests of the packages with real clusters or sockets, with injected delays | 19,179, of which 5,171 in `e2e`; median 83 for each `e2e` test | 30 |
| Single tests of other concurrent packages, with injected delays | 8,382 | 0 |
| Single tests of the packages without clusters, no delays | 195,230 | 0 |
| Single tests of CI's four `-race` packages, with `-race` | 1,815 | 0 |
| `TestClientsFollowARotatedAuthorityAndTheReplacementOfEveryNode`, no delays | 628 | 0 |
| On the final code and 1 to 4 cores: `go test ./...`; the demo; `examples/extension`; `scripts/test-install` | 4; 19; 20; 1 | 0 |
| `TestBothSystemsAnswerCorrectly` of `benchmarks/peers`, on 1 to 4 cores | 90 | 0 |

Most single tests shared 12 cores of a busy machine, at a load average of 40 to 290, with `GOMAXPROCS` unset, 2, 12 or 32. Each ran in its own network namespace.

The delays were inserted into a copy of the code at about 800 sites: before locks, selects, channel sends and goroutine bodies, and at 14 chosen ones such as the sync, the apply and the agent's step. Each process enabled a random 6% of the former and 30% of the latter, with a maximum delay of 10 to 900 ms. **Contention alone found nothing.** The delays reproduced the audit failure within three minutes. Reading the tests found the pause, which no run did.

## Defects of the product

| Symptom | Cause | Fix |
|---|---|---|
| `TestAudit`: 5 of 34 runs, from 40 ms | The acknowledgement precedes the certificate's commit. | The audit waits for it. 0 of 67 since. |
| The leadership came back after a transfer: 1 of 81, at 40 ms | The former leader repeated its request "move the leadership away from me" to its successor, until it heard that the successor was established. The successor then resigned too. A graceful stop uses the same request. | That request is never forwarded. |
| `TestNodeCommandsWaitForAnElection`: 2 of 62, at 900 ms | The command waited for a healthy follower only if the leader had not answered. The leader itself waits 350 ms. | It always waits. |
| A paused node still had running threads: 5 of 5 runs of the new test | One thread receives SIGSTOP, and the others run until it is scheduled. A disk copy could overlap writes. | `Pause` waits until every thread has stopped, for at most 3 s. |

## Wrong assumptions of tests

| Test | Assumption | Least delay that broke it |
|---|---|---|
| Governance tests | An applied enacting entry starts the epoch. Its certificate does. | 300 ms |
| `TestLinkFollowsTheHighestTerm` | The first connection stays, although both ends dial. | 300 ms |
| `TestMeshConvergesWhenBothEndsDial` | No end stalls for longer than a duplicate connection lingers, 200 ms. Only a faster round is now checked. | 300 ms |
| `TestNearlyFullDiskRefusesWrites` | No attempt is in flight at the command's deadline. | 900 ms |
| `TestStatusAndGetRequestAgreeWithTheAcknowledgement`, named transfers, audits of one node | The leader stays, and no node stops serving because it lags. | 900 ms |
| Four tests of a node that refuses to run | `Start` sees the process before it exits. They use `StartAllowingExit`, and still require the cause in the log. | One poll, 20 ms |
| `TestLimits` | A certificate arrives within 5 s. A first fix also assumed that each later call waits that long. | 900 ms |
| `TestREST`, `TestNodeWithRoomRefusesWritesWhileAMajorityIsNearlyFull`, `TestS3Store`, `TestConsoleInABrowser` | A shared request is proposed before a later private one; a 503 has one cause; an ephemeral port stays free; a browser starts within 20 s. | Found by reading |

A wrong guess: the governance failure looked like the audit's defect, and we wrote a wait into `GetConfiguration`. Its test passed without it, because the last slot of an epoch is acknowledged only after its certificate is committed. We dropped it.

## The last three

| Test | Cause | Fix |
|---|---|---|
| `TestNodeCommandsWaitForAnElection`, once at 900 ms | The successor stalled, and the old leader was elected again. From the code, it then refuses the transfer after 250 ms without a healthy follower. | [In the command](bugs/bug-transfer-refused-after-follower-stall.md). |
| `TestGrowShrinkAndReplaceUnderLoad`, once at 900 ms | The test required a leader that had stalled to keep its role. | It repeats the transfer at most twice, and only after a stall: the node's log names a measured delay as its reason to hand over, or the attempt lasted an election timeout. The node must have led when the command returns. `TestNamedLeaderStaysAlthoughAnotherNodeIsPreferred` checks on a simulated clock that it stays otherwise. |
| `TestClientsFollowARotatedAuthorityAndTheReplacementOfEveryNode`, once 150 s instead of 3 | The recorder asked the removed node for its ledger, until its timeout of 120 s. With the rereading of the profile taken out, the second run failed after 125 s. | That rereading, which `TestEndpointsFollowAProfileThatWasJustChanged` pins. With it, 25 of 25 runs on a loaded machine took under 10 s. |

## `TestRestoreRefusesALogThatWouldRunARetryAgain`

It failed once on a loaded machine, because `backup verify` returned no error, and then passed 540 runs. The test needs the entries after the retry in a
segment file, and killed the node right after their acknowledgement. A background goroutine writes those files. Without them, a restore rightly stops before
the retry with a warning. We found this cause by reading, and did not reproduce it. The test now waits until the first entry is in a file.

## `TestReceiptsDiscloseDetailsOnlyOnRequest`

It failed once, with no download, at a load average of about 350 on 32 cores. The nodes changed their view meanwhile. The request for the receipt may have
timed out, which the console reports and does not retry. We did not confirm that, and left the test unchanged.

## Two faults of the test environment

`TestSuccessorContinuesTheTimelineWithoutABaseBackup` failed in 12 of 2,880 runs. The in-memory file system leaves a new file undated until its first write, so pruning deleted an upload's temporary file as an old one.
The test's store now dates it, as a real file system does. `TestFloodersBeyondTheTotalRateDelayNoOtherParticipant` crashed the race detector in 7 of 24 processes, with 333 timers in one `synctest` bubble.
One goroutine now drives the same flooders, with the same assertions.
The [cause of those crashes](bugs/bug-race-detector-crashes-in-virtual-time.md) is in Go's runtime.

## `TestSkipWithinAnEpochLetsTheCompanyVote`

It killed its only node once `GetRequest` showed two requests as `PENDING`, which a node also says of an open call that it has not logged yet. The test now
commits a later write first. With 100 ms added to each sync, one run without that write lost the first request, and one with it passed.

## `TestRecoveryAfterTwoRestoresKeepsEveryEntry`

It failed once at a load average over 200. The test kills all nodes, and the one with the longest chain then had four entries without a certificate, probably state commitments,
which nodes submit at any time. A restored company rightly refused to sign them. The test now takes the manual's step, `--trust-author`, but only after that refusal, and only if
the planner's status shows uncertified entries.
