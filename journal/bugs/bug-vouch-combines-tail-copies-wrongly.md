# A vouch dropped or replaced records that a read replica held

**Found by** two independent models that read the code after testing the log, and by a random test that we wrote to check their leads.

Each case needs two voters that have lost their last frames, a read replica with some of those entries, and a vouch.

| Symptom | Cause | Test |
|---|---|---|
| With `paxos`, the replica's later records were lost. | The vouch stored one copy, chosen as in Raft. A voter's few re-proposed slots had the higher ballot. | `TestVouchMergesReproposedSlotsWithTheLaterSlotsOfAReplica` |
| With `paxos`, all were lost although the replica had every value. | A copy that reached the end of the tail with older ballots was dropped. | `TestVouchKeepsAWholeCopyWithOlderBallots` |
| An entry that had never committed replaced a record. | A copy was continued after its source had replaced its log. | `TestVouchDoesNotSpliceTwoLogsOfOneSource` |

`TestVouchKeepsEveryRecordThatAReadReplicaHasApplied` failed in 4 of 2,000 runs (seeds 523, 822 and 963 with `raft`, 455 with `paxos`), and in none of 10,000 after the fix.

**Fix.** Each reply must continue the digest of its copy, which starts again otherwise, and after a change of the commit index. A vouch combines the log and all
copies by the rule of the engine's elections: the latest log in Raft, and the highest ballot of each slot in Paxos.

**A false lead.** A script with real nodes lost a record in 2 of 48 runs before the fix. In exactly those two, it had killed the replica after applying
the record and before syncing it, so no disk had it.
