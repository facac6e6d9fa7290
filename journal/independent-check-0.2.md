# An independent check of the changes after 0.1.0

## Problem

After 0.1.0, the state store, the apply path, block transfer, the links, leader selection, repair and the shared rules all
changed at once. Their tests were written with them. A model that wrote none of that code therefore checked the
[promises](../docs/guarantees.md) on real processes, while the work went on. That first round covers a9958a7 to 77c81ef.
Another such model then ran [two more rounds](#rounds-a-and-b), with real power loss and on the final code.

## Result of the first round

No run lost, repeated or reordered an acknowledged write, gave a stale answer or leaked private contents. No node log
showed a panic or a false divergence alarm, and the race detector reported nothing. The check found one halt of a company
(P14), stalled view changes (P13), a memory leak, and the smaller faults under [Findings](#findings).

## Runs

All runs used one busy machine, so their latencies mean nothing. Sizes are companies x nodes. "Mixed" has `raft` and `paxos`
companies in one consortium. The scripts are not in this repository.

| Run | Commits | Engines | Checked by | Result |
|---|---|---|---|---|
| `--faults all` at 2,000 writes/s, on 4 x 3 or 4 x 5 | a9958a7 | All four pairs | `history`, `audit` | Passed |
| The same on 4 x 3 | 095ac4a | Mixed, both global | `history`, `audit` | Passed |
| The same on 7 x 3 at 1,000 writes/s, beside a proposer that equivocates, replays and alters history | 24fd2b8 | Mixed, `pbft` | `history`, `audit` | Passed |
| An aged 4 x 3 ledger at 5,000 writes/s, with 89 faults in three runs | a9958a7, d55441b, 095ac4a | Mixed, both global | `history`, `bench`, `audit` | Findings 8 and 9 |
| Two liars of 9 x 1, in all twelve modes | a9958a7 | `raft`/`pbft`, `paxos`/`fastbft` | `bench`, `audit` | Passed |
| 9 x 1 on saturated links of 10 and 20 kB/s | a9958a7 to 24fd2b8 | Both global | `bench`, chain sizes | Findings 4 and 6 |
| 150,000 writes/s on 4 x 3 confined to six cores, with five faults | 1c29adf | Mixed, `fastbft` | `history`, `bench`, `audit` | Passed; 138,000/s committed, 293,273 operations refused, longest pause 4 s |
| A separate REST client with its own model, four runs | a9958a7, 1c29adf, 24fd2b8 (`-race`) | Mixed, both global | The model, a search for private markers, `audit` | Three passed, and one had a [wrong model](#wrong-guesses) |
| A company joins from a snapshot, loses disks, is restored, removed and added again | a9958a7, 24fd2b8 (`-race`), dff2871 | Mixed, both global | `bench`, `audit`, receipts | Finding 5 |
| Old copies of single subdirectories, and deleted files on one to three nodes | 1c29adf | `raft`/`pbft` | `bench` | Finding 1 |
| An upgrade of a loaded 4 x 3 from the 0.1.0 binary, four runs | a9958a7, d55441b, 095ac4a | Mixed, both global | [See below](#the-upgrade) | Findings 10 and 11 |
| `TestSeeds`, 17,472 seeds from 100000 | d55441b to 095ac4a | All four pairs | The simulator | Passed |
| `TestSlowSeeds`, 9,948 seeds from 200000 | a9958a7 to 095ac4a | All four pairs | The simulator | Three failed: findings 2 and 7 |

The aged ledger had 300,000 containers, 1.5 million records, a 16 MiB cache, 2 MiB segments, and an archive in two companies.
Its faults were wiped, old and full disks, kills during a copy, reboots of all nodes, and thin links. Bits were flipped in the logs,
state files or segments of all three nodes at once, and in single manifests and catalogs.

The REST client covers what `history` does not send: deletes, updates, increments, bookings with their handoffs, paged lists,
record versions, the change feed, and repeated requests at the end of a 20 to 30 s id window. Its faults included replaced nodes,
rotated keys, syncs of up to 1 s, and nodes with different id windows.

### The upgrade

Companies were upgraded one after another under load, in three runs by SIGKILL. Two runs added round trips of 120 ms, to leave
slots undecided. In those, the history checker of 0.1.0 ran through the whole change of binaries and found no violation. Old receipts,
request ids, archive objects and backups opened, and a company was restored from a 0.1.0 backup under rule version 2.

The other two runs killed each upgraded node four times within its first second. They activated version 2 while one company still ran 0.1.0 and
two others each had a node down. An offer, a hold and a correction from version 1 were then resolved. Both ended with a restore of two
companies and an offline recovery. On 095ac4a that needed `--trust-author`, as the command's error said.

### Reproductions of the faults of 0.1.0

Of 20 scripts, 18 passed on a9958a7. The other two are outdated. One does not create the archive's marker file, and passes with it.
The other restores f + 1 companies but omits the offline recovery, which the upgrade runs performed for four companies. Its case of three companies
was not repeated. The reboot under load passed narrowly: the first shared write came after 7.9 s, against a limit of 8 s.

## Findings

| | Fault | State |
|---|---|---|
| 1 | Each of three nodes lost one state file, and the company stopped for good, although one node had the file that the other two lacked. | Fixed in 77c81ef, with which the same data recovered and passed an audit. If no node has the file, the company still needs its backup although its chains are intact, and `backup writes` refuses the discarded ledger. |
| 2 | Slow seeds 202063 and 203862 did not finish a `fastbft` view change on d55441b. In the first, reports grew with the square of the open slots. | Fixed in 24fd2b8, where both pass. |
| 3 | Closing the storage did not release the container table. The simulator reached 54 GB, and a node leaked one table with each copy that it installed. | Fixed in 296b4cc. |
| 4 | At 20 kB/s, the sampled company applied no shared entry for 106 s. The `bandwidth` fault made each control packet wait behind payload writes, whatever its size. | Fixed in 24fd2b8, where about 550 entries a second commit. |
| 5 | `backup verify --audit` failed for a company that had joined from a snapshot. | Fixed in 6d899e1. |
| 6 | At 20 kB/s, one company can still apply nothing for 18 s while the others go on. | Open on 24fd2b8; cause unknown. |
| 7 | Slow seed 205469 timed out with `pbft` on 1c29adf, after three honest proposers were replaced in turn. | Unexplained. It passes on 24fd2b8, but a seed replays only on its own commit. |
| 8 | `audit` ended on a retryable error from a damaged block, which the node repaired in the same second. | Fixed in the [test review](test-review.md). |
| 9 | A repaired log entry stays in memory, so each restart repairs it again until it is trimmed. | Fixed in the [test review](test-review.md). |
| 10 | The command line of 0.1.0 reads neither the configuration nor the receipts of rule version 2. | The changelog now says to upgrade it first. |
| 11 | `bench` cannot read back all of a run that spans an offline recovery, because it asks for `shared:N` instead of `shared.2:N`. | Open. |
| 12 | After a reboot, 6 of 12 nodes warned that they could not serve a join snapshot. The replay wrote an obsolete one while the cleanup deleted it. | [Fixed](bugs/bug-false-storage-warnings.md). |

## Wrong guesses

- Finding 4 was first reported as a halt in the agent. The link metrics then showed a standing control backlog of 22 kB that drained at 1 kB/s.
- The REST model first assumed that deleting an absent record adds no version. The product lists that deletion, so that run
  reported 743 differences and is void. The corrected model found none with the same fault seed.
- The `bench` of 0.1.0 reports differences when it reads back handoffs of rule version 2. They start at the activation, and are
  due to the encrypted seals, as [round B confirmed](#the-upgrade-in-rounds-a-and-b). Its checks of the answers passed.

## Not checked in the first round

Separate machines, real packet loss, the loss of unsynced writes outside the simulator, 9 x 5 at 44,000 writes a second, runs of over three minutes,
and S3. Wrong clocks ran only in the simulator, and custom contracts and a real divergence only in the reproductions.

## Rounds A and B

Round A ran on 3f4b1ee, e2b7c42 and 231529d. Round B ran on 1374838, the final product code. No run lost, repeated or
reordered an acknowledged write, gave a stale answer or leaked private contents. No log showed a panic or a divergence.
The latency target across continents was missed, and the [other findings](#findings-of-rounds-a-and-b) are minor.

### Power loss on separate machines

Each node of a 9 x 5 consortium had a virtual machine of 4 cores, and the companies alternated between `raft` and `paxos`.
The ledger started with 25 million records, a million request ids and 1 to 1.5 million containers. Seven companies sent
the aged mix of `bench` at 44,000 writes a second, and `history` recorded its own clients from another machine. The other
two companies, one of them the first proposer, lied in changing modes. Together the runs used all ten Byzantine modes.

A power loss dropped the unsynced writes and the sync counters. It hit single nodes, the majorities of three companies,
three whole companies or all 45 nodes. In each run all nodes lost power while wiped nodes copied the state, and again after
8 to 10 s on disks capped at 30 or 60 operations a second. Each run also cut off three companies, and split three others 3 to 2.

| | Round A | Round A, three continents | Round B |
|---|---|---|---|
| Commit and global engine | 3f4b1ee, `pbft` | 231529d, `fastbft` | 1374838, `pbft` |
| Duration | 175 s | 185 s | 150 s |
| Power losses; those of all nodes | 7; 3 | 6; 4 | 7; 4 |
| Wiped disks; old disks | 8; 2 | 7; 3 | 7; 3 |
| Operations that `history` checked | 346,825 | 288,124 | 285,889 |
| Entries that `bench` read back | 12.0 million | 12.6 million | 10.2 million |
| Violations; unknown outcomes in `bench` | 0; 0 | 0; 0 | 0; 0 |
| Operations refused during faults | 112,374 | 93,721 | 145,826 |
| Longest private; shared pause, with the outage | 13.4 s; 13.4 s | 6.3 s; 11.7 s | 6.5 s; 9.1 s |
| Ledgers that passed `audit` | Not run | 1 of 1 | 3 of 3 |

The continents had round trips of 80, 160 and 180 ms, 0.1% loss, 100 Mbit/s for each node, packets of 1,500 bytes and CUBIC.

- After all nodes were started again, writes resumed within about 3 s, apart from finding 14. Across continents, the
  backlog kept the handoff latency high for up to 16 s.
- Private writes stayed at 40,000 a second while three companies were cut off.
- Only the nodes with wiped or old disks copied the state, and no operator was needed. Evidence named only the liars.
- After round B, a raw search found the private markers of `history` on each node of their own company, and in no other
  node's files or log. It did not decompress anything.

**The power loss can expose a missing sync.** A control build omitted the sync of chain segments. After one power loss,
25 of 45 nodes reported damaged segments, against none in the three runs. The nodes logged 50 repairs from other copies and
writes resumed, but that ledger was not checked further.

### Handoff latency across continents

One run on e2b7c42 used the ledger of the first run, 0.5% loss, default quotas and no faults. Four generators sent 44,000 writes a second of the
standard mix for 190 s. The handoff p50 was 397 ms and the p99 465 ms, with no view change. The worst private p99 in a window was 46 ms.
The worst handoff p99 of any company and generator in each 10 s window was, in ms:

    1147 1147 606 569 473 477 467 467 532 659 676 991 987 672 659 459 459 459 459

So 11 of 19 windows met the target of 650 ms. The generators' windows were up to 7 s apart, so one event can count twice.
The two former liars could not propose, and `history` was still reading the ledgers during the first windows.

### One machine in round B

Each run injected all 18 faults of `history record --faults all` once, on ten busy cores, and then audited two companies.

| Engines | At 2,000 writes/s | At 500 writes/s, with a first proposer that lies throughout |
|---|---|---|
| `raft`/`pbft` | 4 x 5 passed | 7 x 3 passed |
| `paxos`/`pbft` | 4 x 5 passed | 7 x 3 passed |
| `raft`/`fastbft` | 4 x 3 passed | 9 x 3 passed |
| `paxos`/`fastbft` | 4 x 3 passed | 9 x 3 passed |

These runs recorded 589,758 operations. Six of them had also run on the preceding commit, ab047ea, and passed.

### The upgrade in rounds A and B

Both [upgrade scripts](#the-upgrade) ran again on 4 x 3. The first ran on 3f4b1ee, e2b7c42, ab047ea and 1374838, and the second
on e2b7c42, 231529d, ab047ea and 1374838. In the first, the history checkers of both releases passed, and old receipts,
request ids and backups worked. The final audits of both passed. Three things failed:

- The `bench` of 0.1.0 reported differences after the activation of rule version 2 in each run of the first script.
  From the second run on, a build that does not compare seals ran beside it and found none. The cause is therefore the encrypted seals.
- Findings 10 and 11 recurred, so a load that spans an offline recovery has still not been read back in full.
- The second script's run on e2b7c42 is void. It used the former arguments of `recovery prepare` and `recovery plan`, so no recovery
  took place. The corrected script always passes `--trust-author`.

### Findings of rounds A and B

| | Fault | State |
|---|---|---|
| 13 | A node with 143 million entries was killed and started again at once. It exited with "another process already runs", because the killed process needed 130 ms to exit and held its lock meanwhile. This probably explains an earlier exit whose log was lost. | [Fixed](bugs/bug-restart-after-kill-refused.md). The systemd unit waits for the exit. Of 18 restarts that waited, with up to 160 million entries, none failed. |
| 14 | All nodes lost power a second time while they started. The SDK then resumed about 5 s after the companies had leaders. The timing fits connections that were accepted before the power loss and then waited for the 10 s handshake timeout. | Open; the cause is not proved. |
| 15 | Across continents, two leaders passed on their role because they waited 31 and 37 ms for processors. Each time the handoff p99 rose to about 1 s for 2 s. Four more windows had 659 to 676 ms with no warning in any log. | Open. The machines' network tunnels may cause the wait, since their load follows the leader. |
| 16 | A node warned that "the background check of the storage failed" with "context canceled" at the moment that it installed a copy. | [Fixed](bugs/bug-false-storage-warnings.md). |

### Not checked in rounds A and B

- No run lasted much over three minutes, and none had faults near capacity. Memory, open files and disk use were not tracked over time.
- The separate machines had no archive, joining company, fleet import, wrong clock or upgrade. The upgrade did not run on 9 x 5.
- The power loss keeps direct writes, which the company log uses, and tears no block. Only the simulated disks can therefore expose
  a missing sync of that log. The capped disks make an interrupted flush likely, but nothing confirmed one.
- The two liars' own ledgers were not read. No bit was flipped and no divergence was caused.

## Open bug: slow recovery on slow links

Two seeds of `TestSlowSeeds` missed the limit of 30 s, and no fix was aimed at either: 205469 on 1c29adf, and 2455 shortly before 5a7c66e.
To replay the first, run this on its commit:

```sh
go test ./internal/testing/simulation -run TestSlowSeeds -first-seed 205469 -seeds 1 -log
```

It is slow progress rather than a deadlock. The faults end at 1.9 s. Three honest proposers then time out in turn, until 15.7 s. Epoch 1
takes 13 s for two slots, and epoch 2 starts at 30.0 s. Each new epoch begins with the known equivocator as its proposer, which costs 1 to
2 s each time. We have not found why the honest proposers time out, or what epoch 1 waits for. Seeds 2,000 to 3,499 pass on 9b42b8c, but
schedules differ between commits, so that shows no fix.
