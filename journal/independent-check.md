# An independent check of the promises

## Problem

The simulator and the history checker were written with the system, and share its assumptions. They also run at low rates on one machine,
where no unsynced write is really lost. Someone who wrote none of the code therefore checked P1-P11 with a separate client and checker.
That program uses only the generated gRPC stubs and the stock `note` and `tlog` packages. It is not in this repository.

## Method

Two consortia of 9 x 5 nodes, `pbft` and `fastbft`, were founded as in `docs/operations.md`, with one node on each of 90 virtual machines of 2 cores.
Their traffic goes through tunnels on those cores, so they are slower than real machines: at 130,000 writes a second the p99 of a quiet second was
43-90 ms private and 140-280 ms shared, which is about their capacity. A third consortium of 4 x 5 ran on one machine of 8 cores.

`nerova bench --profiles` supplied the load. Beside it the recorder sent, open loop, about 110 requests and 350 reads a second to each company:
plain and conditional puts on 12 keys, and registrations, handoffs, offers, acceptances and agreement changes on 60 containers, many of them by the
wrong party. It abandoned half of the failed requests, and repeated one finished request in eight on another node, up to 12 s later.
Afterwards each node's whole ledger was read through its own API. The node binary had one added call, which logged each signature and searched each
frame before it was sent to another company.

| Promise | Check |
|---|---|
| P1, P3 | Each final answer is in the ledger at its position, with its result. |
| P2 | After an acknowledgement, at most f companies lack the entry in a linearizable read, and its receipt has n - f signatures. |
| P4 | All nodes end with the same chains. Each entry that a node showed during the run is the final one. Weave markers match recomputed Merkle roots. Order respects real time. |
| P5 | No frame, shared entry, other company's chain or log holds a private marker. The same scans do find a public marker and the company's own. |
| P6, P11 | A read shows the state of a prefix that covers all that the node, or for a linearizable read the company, had shown before. Each node ends as a voter. |
| P7 | A request has all of its entries or none. With three companies cut off, no shared write is acknowledged and no company's private writes pause. |
| P8 | An honest company's nodes send one signature for each statement, its batch numbers are consecutive, and no evidence names it. |
| P9 | No transaction runs twice, repeats get the first results, a refused request never runs, and `GetRequest` agrees with the ledger. |
| P10 | A separate model of custody gives each outcome, and each entry has the sender as its origin. |

| Schedule | Faults |
|---|---|
| Sequential, 215 s | Kill, stop and pause of a leader and of the proposer's company; two wiped disks; restored copies with and without a reboot; flipped bits; a really full disk; slow disks; clock jumps of -30 min, 1 h and 49 h; one-way and two-way partitions; two liars in each of the eight modes, while an honest leader dies; power loss of a leader, a company and everything. |
| Random, 145 s | In each company, one episode of two to four overlapping faults every 10-20 s, such as a wipe and then a kill of all nodes during the catch-up. Two liars every 12 s. Slow disks everywhere, and then power loss of everything. |

Power loss dropped the unsynced writes, and the sync counter was deleted before the restart.

## The checker can fail

After each run, 22 corruptions of the recorded history each had to trigger their rule, and all did. Eight bugs were also planted in the node: no
deduplication, no read index, answers while recovering, an acknowledgement before the certificate, a vote before it is durable, a private
request in a shared batch, a handoff by a non-holder, and an acknowledgement before the sync.

The first run found seven. **It missed the acknowledgement before the sync, despite a real power loss**: a sync takes under a millisecond, so
almost no write is in that state. With each disk slowed to 300-400 ms just before a whole company dies, the same bug gave 310 final
answers whose entries were lost. The schedules have had that step since.

## Runs

Each row is one run of all three consortia. A run of 9 x 5 recorded 145,000-216,000 requests and 413,000-693,000 reads, and ended with 10-28 million entries.
No run lost, repeated or reordered an entry, leaked a marker or showed a conflicting signature of an honest company.

| Commit | Local engine | Schedule | Writes a second: 9 x 5; one machine | Remarks |
|---|---|---|---|---|
| 27a44c3 | `raft` | sequential | 44,000; 44,000 | The first finding below. The one machine was overloaded. |
| b5d9844 | `paxos` | sequential | 44,000; 20,000 | |
| dbe0b92 | `raft` | random | 130,000; planted bugs | Three flooding companies; see below. |
| 912a774 | `paxos` | random | 130,000; planted bug | |
| 4f1f7ef | `raft` | random | 200,000; 30,000 | Above capacity. One `fastbft` node of 45 was still being read when the checker timed out. |
| 4d6f262 | `raft` | sequential | 44,000; 20,000 | The one machine was stopped before its verdict. |
| 4d6f262 | `paxos` | random | 130,000; 20,000 | |
| 3abc1a1 | `paxos` | sequential | 44,000; 20,000 | |

The last four are after the tuning. The check did not cover governance, node changes, the archive, backups, REST or a wide-area network.

### Pauses

The longest time without an acknowledgement, at 44,000 writes a second on separate machines, over the eight sequential runs. Pauses under 0.15 s
(private) and 0.5 s (shared) were not reported.

| Fault | Whose writes | All runs | The last four |
|---|---|---|---|
| A leader is killed or stopped | its company's private | under 0.15 s, once 0.18 s | under 0.15 s |
| A leader is paused, cut off or loses power | its company's private | 0.64-0.78 s | 0.67-0.75 s |
| The proposer's leader is killed | all shared | under 0.5 s | under 0.5 s |
| The proposer's leader is paused | all shared | 0.86-1.18 s | 0.86-0.94 s |
| The proposer's whole company is killed or paused | the others' shared | 0.56-1.16 s | 0.56-0.86 s |
| Two proposers in a row are slow, censor or have wrong clocks | honest companies' shared | up to 2.04 s | up to 1.86 s |
| Everything loses power for about 2 s; in the last four, after 1 s of slow disks | private | 2.2-5.1 s | 2.8-5.0 s |

At 200,000 writes a second, a company that restarted twice while two others lied acknowledged no shared write for 16-19 s, until it had caught up.

## Findings

| Finding | Found by | Resolution |
|---|---|---|
| The `nerova-position` header was documented as the exact prefix of a read, but is taken after it. A client that reads and then watches from there can miss a write. | About 1 read in 800 was older than its header. | The API now says that it is an upper bound, and how to keep a copy current. A query reads between log entries without a snapshot, so an exact position would cost every read a lock or a copy. The check now requires a prefix between the two bounds. |
| A request refused as expired could still run. A node resends a request after a leader change, so the first copy can meet a clock far ahead, and the second a correct one. | Reading the code for the 49 h jump; reproduced in a unit test, never in a run. | The replica remembers the refusal. |
| Wiping two followers paused their company for 0.54-0.97 s. | Pauses of the sequential schedule. | Pacing the backlog (`scale.md`) had just landed and left 0.24-0.46 s. It stopped pacing every follower once a commit was late, also learners, for which no commit waits. Learners are now always paced, and the last four runs paused for at most 0.17 s. |
| A leader whose clock is 49 h ahead refuses every SDK write of its company as expired. | 8,700 refusals in 2 s. | Nothing is lost or repeated. It is a stated limit. |
| A read on a node whose disk had just filled failed with an internal error, which the SDK does not retry. | The load generator's first failure in one run. | A failed replica answers as unavailable. |
| A node on a full disk can exit with a Go panic that names the cause. | The scan of the logs, in most sequential runs. | Fixed later; see the [safety review](safety-review.md#pebbles-fatal-errors). |
| The privacy test searched other companies' log files, but would not have noticed that it could not read them. | Reading the test after log compression was added. | It now requires a shared remark in those files. |

Three alarms were the checker's own errors. It counted `NOT_FOUND` from `GetRequest` as a final refusal. It did not expect an id that was refused during
the clock jump to stay refused after it, as the fix above requires. And it accused a company of conflicting votes in a view
above 2^30: the schedule had let three companies flood in turn, their forged complaints added up to f + 1, and the consortium moved to a view for which
that company had forged votes. A complaint does not expire, so **f counts every company that has lied in an epoch, not those that lie at one time.**

## The simulator's limit on clock jumps

The simulator caps a forward jump at 15 s for `fastbft` with four members of which one is faulty (`global-engines.md`). That is a legitimate limit and hides no bug.
The new proposer sees one claim of a future-dated block among three reports, and cannot tell three executions apart:

1. The claimant is honest with a wrong clock, and the fourth member is down.
2. The claimant and the slow fourth member both have wrong clocks. A liar among the other two voted with them, the fourth decided, and the liar denies its vote.
3. The claimant is a liar, and the fourth member is slow.

Dropping the block splits the order in 2. Accepting it lets one liar move the shared time to any date in 3. Only waiting is safe, and it costs
progress only with two simultaneous faults among four. The cap applies to no other configuration, leaves the safety checks as they were, and still exceeds
the 10 s tolerance, so the wait is exercised. What it removed was any test of a long jump; `TestFutureBlockOfHonestProposerAmongFourMembers` now shows
that the view change waits, ends with the fourth report and drops the block.
