# An independent check of the promises

## Problem

The simulator and the history checker were written with the system, and share its assumptions. They also run at low rates on one machine,
where no unsynced write is really lost. A model that wrote none of the code therefore checked P1-P11 with a separate client and checker, which are
not in this repository. The check ran once before the work on capacity, and in four rounds after it, because that work changed the formats, the
slots, the flushes and the moment at which a handoff is acknowledged. Another model extended and ran round 4, and a third read its changes to the checker.

## Result

The whole check ran on 30b8761, the product code of the release: all four engine pairs, at 44,000 writes a second and near capacity, on one machine and on separate
ones, and the idle, membership and restore scenarios. Of those 28 runs, 27 broke no rule. One raised a P5 alarm that a [defect of the scanner](#the-p5-alarm)
explains, and it passed when repeated with that defect fixed. One needed the operator's vouch that `docs/recovery.md` describes.

No run of any round lost, repeated or reordered an acknowledged write, showed a stale read, or showed a conflicting signature of an honest company, apart from
planted bugs, one void run, and the private writes that a restore from a backup is stated to lose. **P9 was narrowed, not passed, for a removed company**: its own nodes can report a request as pending for good, even one that ran.
The [findings of round 4](#findings-of-round-4) give the reason.

## Method

Consortia of 9 x 5 nodes were founded as in `docs/operations.md`. On separate machines, each node had a virtual machine of 2 cores, which also carry
its traffic through tunnels. 170,000 writes a second is about their capacity: before the first fault, p99 was 53-563 ms private and 143-767 ms shared.
The one machine has 32 cores and was shared with other work; at 330,000 writes a second its p99 was mostly 26-184 and 83-460 ms.
The tables describe round 4. Earlier rounds lacked the two scenarios, packet loss, disclosures, reused ids, and every custody operation beyond handoffs, offers and agreements.

Two clients ran together, open loop, and each answer was recorded:

- **The load**, through the SDK: ten puts for each handoff, from eight companies with uneven shares. Each value is a function of its sequence number, and one in 20,011 has up to 900 KB.
- **A recorder** on the generated gRPC stubs, with a third of its requests and a quarter of its reads over REST in hand-written JSON. It sent each company
  about 110 requests and 390 reads a second: conditional puts on 12 keys, and all 15 custody operations on 63 containers, many by the wrong party, with short
  expiries and deadlines. It abandoned half of the failed requests, repeated finished ones on other nodes, and reused some ids for other contents. One company had a `request_id_window` of 15 s, and its requests were repeated up to 30 s later.

Afterwards each node's whole ledger was read through its own API. Above 100,000 writes a second on the one machine, one node of each company was
read whole, and the others at every 256th entry. The node binary had one added call, which logged each signature and searched each frame for another company.

| Promise | Check |
|---|---|
| P1, P3 | Each final answer is in the ledger at its position, with its result and each byte of its value. A sample of each node's state equals the replay of its chains. |
| P2 | After an acknowledgement, at most f companies lack the entry in a linearizable read, also while all are isolated after a power loss. Receipts have n - f signatures, verified across epochs with the stock `note` and `tlog` packages. At the end each node gives a receipt for the last acknowledged entry. |
| P4 | All nodes end with the same chains. Each entry that a node showed during the run is the final one. Weave markers match recomputed Merkle roots. Order respects real time. |
| P5 | No frame, shared entry, text log, metric or status holds a private marker, and no file holds another company's. Log entries, segment blocks and state tables are decompressed first. Data with a valid checksum must decode, and every file is also searched raw. The same scans do find a public marker and the company's own. Archive objects are age files. Disclosures verify with stock libraries, and no two share a leaf salt. |
| P6, P11 | A read shows the state of a prefix that covers all that the node, or for a linearizable read the company, had shown before. The SDK reads its own writes. Each node ends as a voter. |
| P7 | A request has all of its entries or none. With three companies cut off, no shared write is acknowledged and no company's private writes pause for a second; on one machine only in the membership scenario. After a reboot on one machine, each company has a leader within 20 s, unless two of its nodes had lost their logs; only then do the others vouch. |
| P8 | An honest company's nodes send one signature for each statement, its batch numbers are consecutive, and no evidence names it. |
| P9 | No transaction runs twice, also after its id has expired. Repeats get the first results, a refused request or a reused id never runs, and `GetRequest` agrees with the ledger. Each entry on the recorder's keys and containers was sent. |
| P10 | A separate model of custody gives each outcome and the admissible rejection codes, and each entry has the sender as its origin. At the end each node shows the model's holders, offers and holds, and one node of each company its histories. |
| Governance | Three changes, one a key rotation, overlap the faults. Each command's outcome is in the chain. An epoch ends exactly with the (n - f)th approval of one proposal, later ones are `wrong_epoch`, and the final configuration has every change. A change that was not enacted is sent again. |

| Schedule | Faults |
|---|---|
| Sequential, 205 s | Kill, stop and pause of a leader and of the proposer's company; two wiped disks; restored copies with and without a reboot; flipped bits; a really full disk; slow disks; clock jumps of -30 min, 1 h and 49 h; partitions; two liars in each of the eight modes; a leader and a follower removed and added again; a backup. For 30 s, 2% of packets are lost, 1% duplicated and 2% reordered. |
| Random, 153 s | In each company, one episode of overlapping faults every 10-20 s, such as a wipe and then a kill of all nodes during the catch-up. Two liars every 12 s. From round 2, 60 ms round trips between companies for 70 s. For 30 s, 1% of packets are lost, 1% duplicated and 2% reordered. |
| The end of both | Power loss of six leaders, of a company and of everything, the last two with syncs slowed to 300 ms. Unsynced writes and sync counters are dropped. The companies restart isolated from each other for 9 s. Then three are cut off. |
| One machine, 50 or 70 s | The random episodes and liars, then a kill of everything with slow disks and no sync counters, and 6 s of isolation. Two companies archive to a directory. From round 2, the runs at 44,000 have the 60 ms round trips for 30 s. |
| Membership, one machine, 87 s | During the random episodes and liars, a company rotates its CA, a tenth joins with `contacts.json` and is killed and wiped soon after, and a customs company is removed. In one schedule it is down at that moment. Three of the ten are cut off for 6 s, and everything reboots. The retired and the removed certificates must be refused. Two companies archive to SeaweedFS, which is paused for 6 s. |
| Restore, one machine, 70 s | During the same faults, a company with 3,200 private writes a second and an S3 archive takes a backup, passes an epoch, loses all disks 12 s later, restores and rotates its key. One node then returns with a directory of the old generation. Only private writes acknowledged after the backup began may be missing, and they must not reappear. Forgotten ids are looked up and not resent. |
| Idle, 4 x 3, REST | Twelve kills of a leader, a company or everything at the instant of a shared acknowledgement, half with a fourth company down. With no further write, the leader must show the entry, its company the outcome, and every node a receipt. Then a company loses every disk and restores a backup. |

## The checker can fail

After each run with a verdict, corruptions of the recorded history each had to trigger their rule: 27 in rounds 1 to 3, and 46 to 53 in round 4. All did in each
run that reported no violation. Before round 4, seven bugs planted together in the node broke 22 rules, among them each bug's own: no deduplication, no read index, answers while recovering, an
acknowledgement before the certificate, a vote before it is durable, a private request in a shared batch, and a handoff by a non-holder.

An eighth bug acknowledges before the sync. **The first check missed it despite a real power loss**: a sync takes under a millisecond, so
almost no write is in that state. With each disk slowed just before a company dies, it gave 310 lost answers, and the schedules have had that step since.
Its repeat in round 1 was stopped before its verdict. In round 4 it broke 17 rules on one machine, with 525 lost answers of the recorder and 17,718 of the load:
the injected disk delay precedes the write, so a kill drops that write as a power loss would.

Three custody bugs were planted together in round 4, and the model reported each: an acceptance under a hold, an acceptance after the expiry, and a correction that any company can confirm.

## Runs

On separate machines, a run at 44,000 recorded 8.9 million writes of the load, 206,000 requests, 700,000 reads and 6,200 receipts. One at 170,000
recorded 25.6 million, 154,000, 490,000 and 4,200. On one machine the load's writes were 3 million, and 13-15 million near capacity.
"Four" is `raft` and `paxos`, each with `pbft` and `fastbft`.

| Round, commit | Machines | Writes a second | Engines | Verdict |
|---|---|---|---|---|
| 1: 0f4c44e, a341105 | separate | 44,000; 170,000 | four; four | No violation. |
| | one | 44,000 | four | No violation. |
| | one | 280,000-330,000 | four | `paxos` with `pbft` showed the slow start, twice. Two earlier runs timed out in the scan, which led to the sampling. |
| 2: cd33181 | separate | 44,000; 170,000 | four; four | No violation. |
| | one | 44,000 | four | No violation. |
| | one | 330,000 | four, `paxos` with `pbft` twice | Two passed. Three had the exceptions below. |
| 1 and 2 | idle | | four | No violation in 96 kills and 8 restores. Three times the restarted leader first answered `PENDING`; every receipt came within 0.7 s. |
| 3: cc0bf25 | separate | 170,000 | both local engines, by company | No violation with `pbft`. The `fastbft` run kept its rate to the end, but the machines were returned before its verdict. |
| | one | 330,000 | four | No violation, on the schedules that had failed. |
| | one | 44,000 | `raft` with `pbft`, `paxos` with `fastbft` | No violation. The second needed a vouch; see below. |
| | idle | | four | No violation in 48 kills and 4 restores. Every receipt came within 1.3 s. |
| 4: 1720223 | one | 44,000; 330,000 | four; four | No violation. A one-line fix of leadership transfers followed, so all were repeated. |
| | one, membership; restore | 44,000 | four; four | No violation. |
| 4: 30b8761 | separate | 44,000; 170,000 | four; four | No violation. |
| | one | 44,000; 330,000 | four; four | No violation. `paxos` with `pbft` at 330,000 needed a vouch, after two lost logs. |
| | one, membership | 44,000 | four, `raft` with `fastbft` twice | Three passed. The fourth raised the P5 alarm, and its repeat passed. |
| | one, restore | 44,000 | four | No violation. Each lost about 38,100 private writes from after the backup began, and none from before. |
| | idle | | four | No violation in 48 kills and 4 restores. Every receipt came within 0.5 s. |

The separate machines of round 4 cost 69 core-hours. In its `raft` with `fastbft` run at 170,000, the rate was far below that for most of the first 35 s, and the SDK's
queue refused 1.2 million writes. The recorder's own timers fell behind too, which suggests a slow client machine; the cause was not established.

The exceptions of round 2:

- In two runs a company had lost two of five disks 7-8 s before everything rebooted, and both replacements were still learners. It then waited for an
  operator, as `docs/recovery.md` states for a bare majority after a reboot, so those runs have no verdict on their history. The schedule now vouches in that case.
  That happened once in round 3, where the reboot met the joint change that replaces such a disk. After the vouch, nothing was missing.
- One run ended with three epochs instead of four, and no other violation. The second change took effect only while the approvals of the third were being
  sent, so those probably named the old epoch. Round 3 ran that schedule with the changes further apart.

A later [review](safety-review.md#review-before-the-release) found that both schedule changes weakened the check. Round 4 restored the close spacing, and vouches only
after two lost logs. Two further alarms of round 1 were errors in the new checks: one compared entries
whose hashes it had not kept, and one counted epochs on sampled nodes. One repeat in round 2 is void: the next run deleted its directory during the scan,
and the truncated chains broke ten rules. Its schedule and engines passed in round 3.

These runs of round 4 came before its whole check, on a machine with a load average of 50 to 230:

| Commit | Run | Verdict |
|---|---|---|
| 4d8810e | `raft` with `pbft`, 44,000 | One alarm, an error of a new rule: it required one particular node to have read from the archive. |
| 4d8810e | membership, twice | Void. The final scan starved on busy cores and timed out. |
| 3e6859a, 417db47 | restore, three times | No violation. |
| 3e6859a | membership, twice | The first two findings below. One more alarm was the checker's: a follower closes a connection before TLS, which it did not count as a refusal. |
| 179532c | idle, `raft` with `fastbft` | No violation. Receipts took up to 6.4 s. |
| 179532c | `paxos` with `fastbft`, 330,000 | Chain sizes differed, an error of the checker: idle nodes were scanned before a vouched company's last writes were ordered. The scan now waits until every request is settled. |
| 555ba50 | the same | Three epochs, an error of the checker: it stopped resending a change when the load ended. Shared writes had stalled for 16-18 s around the reboot, on the overloaded machine; that cause is not proved. On 1720223 the same schedule paused them for 8-10 s there, of which 6 s are the isolation. |

Each of these changes to the checker, and the fix of the scanner below, was read by a model that did not write it.

### The P5 alarm

The scan reported one marker of `c1` in the state of one node of `c10`, and nothing in any frame, log or chain. The state's metadata, which holds request ids, is cut into
rows of 16 KiB, and the marker of `c1` is a prefix of the marker of `c10`. The scanner searched each row alone. That run's data was already deleted, so the
explanation rests on two other observations. In the repeat, 11 nodes had a row of 16,384 bytes that ended inside a marker. And a constructed table with a marker of `c10` cut
in that way gives exactly this report. The scanner now joins the rows, and attributes a marker of either company correctly at every cut. Only the repeat used it.

### Not covered

- The membership and restore scenarios ran only on one machine at 44,000 writes a second, so without real power loss or packet loss. S3 was SeaweedFS over plain HTTP, paused but never killed.
- Adding a removed company again, a change of f, and a change in the number of a company's nodes other than 5 to 4 and back.
- The expiry of corrections, reserved prefixes, the limit on holds, `delete` and `update` of records, receipts of histories, tokens, the DCSA feed and the console.
- In P5, errors sent to other companies outside agent frames, and guessable hashes beyond the length of salts and distinct leaf salts. Compressed data with a bad checksum is only searched raw.
- In P8, resending is checked only by the progress that it allows.
- Runs longer than 205 s, and rates above 330,000 on one machine or 170,000 on separate ones. The planted bugs did not run on the final commit.

### Pauses

The longest time without an acknowledgement, at 44,000 writes a second on separate machines, over eight sequential runs each, and four in round 4. Pauses under 0.15 s
(private) and 0.5 s (shared) were not reported.

| Fault | Whose writes | First check | Rounds 1 and 2 | Round 4 |
|---|---|---|---|---|
| A leader is killed or stopped | its company's private | under 0.15 s, once 0.18 s | under 0.15 s | under 0.15 s |
| A leader is paused, cut off or loses power | its company's private | 0.64-0.78 s | 0.69-0.79 s | 0.69-0.88 s |
| The proposer's leader is killed | all shared | under 0.5 s | under 0.5 s | under 0.5 s |
| The proposer's leader is paused | all shared | 0.86-1.18 s | 0.86-1.03 s | 0.83-1.14 s |
| The proposer's whole company is killed or paused | the others' shared | 0.56-1.16 s | up to 1.03 s | up to 0.84 s |
| Two proposers in a row are slow or censor | honest companies' shared | up to 2.04 s | up to 1.94 s | up to 1.57 s |
| Everything loses power for 1-2 s | private | 2.2-5.1 s | 1.8-4.0 s | 2.2-4.8 s |

In the first check, at 200,000 writes a second, a company that restarted twice while two others lied acknowledged no shared write for 16-19 s, until it had caught up.

## Findings of round 4

| Finding | Resolution |
|---|---|
| A removed company accepted shared writes and left them pending for good: 770 in 30 s. | a8bdaf5 refuses them on a node whose configuration lacks its company. Those already accepted stay pending, 1 to 21 in a run, and the check requires that none of them ran. |
| A company that was down while the others removed it never learned of that. Six of its requests were in the shared chain, and it reported them as pending. | A stated limit of P9. Serving it the last slots would keep a channel open to a removed and possibly hostile company, which was rejected. The check requires a member's receipt for each such entry. On the final commit that run had 738 pending requests, of which one ran. |
| A node that is killed before its first flush, and has a sealed segment, moves its chains to `ledger/discarded` and replays its log. No copy replaces them, so they stay: up to 48 MB on 7 of 90 nodes in one pair of runs. | It is bounded, and `docs/storage.md` states it. |

The file scan had failed to decode some log records in earlier rounds, and the guess was stale frames. That guess was wrong: it took hard-state records for entries when they began with
the version byte and a large random id. It now reads each record by its type and checksum, also in the stale part of a recycled file, and every valid record decoded.
After real power losses, up to 6 nodes of 45 had chain files with bad checksums and no flipped bit. In the three such runs that were inspected, that count equalled the number
of nodes with a `ledger/discarded` directory, whose files were never synced. The chains that those nodes served were intact.

One inspected node had found its state damaged after a power loss and copied it from its peers. Its directory was a copy that the schedule had restored without a sync, which probably explains the empty files.

## Findings of rounds 1 to 3

**A flipped bit in a state table delayed a node's start by 18 s.** Its intact log could not vote meanwhile. Two other disks had been wiped, so the company had no
leader, and a reboot in that time left it waiting for an operator. The first guess, a failing compaction in a loop, was wrong. Under load the state's metadata
was one row of 0.9 MB, and so one block. Before Pebble reports a bad checksum, it recomputes that checksum for each of 327,680 possible bit flips.
cc0bf25 stores the metadata in rows of 16 KiB. The same schedule then paused the company for 2.5 s, and 25 starts on randomly damaged tables took at most 1.4 s.
Other rows are not split, so a very large one would cause the same delay. No node ended a run of round 3 with a row above 128 KiB.

`GET /v1/requests/ID` sent its `nerova-position` header twice. cd33181 fixed it.

## The first check

It used `nerova bench` as its load and checked only the recorder's requests, without REST, governance or node changes. Each row is one run of two
consortia of 9 x 5 on separate machines, `pbft` and `fastbft`, and one of 4 x 5 on one machine of 8 cores.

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
