# An independent check of release 0.4.0

## Problem

Since 0.3.0, the log, positions, restores, the importer and the shared rules were redesigned, and participants, atomic requests, read
replicas and sinks were added. Their tests were written with them. A model that wrote none of that code therefore listed the
[promises](../docs/guarantees.md), recorded clients' calls on real processes under faults, and checked the records.

## Method

Three recorders replay the final ledgers in their own models. They are not in this repository. A voter had three nodes, or five in one run.
All runs shared one overloaded machine, so they say nothing about latency.

| Recorder | Load | Checks | Planted violations, all detected |
|---|---|---|---|
| Calls | Conditional writes, increments, handoffs with linked writes, retries, reads, lists and watches, over gRPC, `Multiplex` and REST | P2 to P6, P9, P11 and P14; each answer against the ledger; read consistency; the audit | A stale read, a lost write, a refused write that ran, a skipped watch entry, a missing list item |
| Custody | Random custody operations, atomic requests, agreements and disclosures | P10; who can read each entry's details; the view `events` against the lists | A leak, and a half-committed atomic request |
| Procedures | Writes, atomic and linked requests, retries, CSV imports, both sinks and followers of each view, while the manual's operator steps run | P3 to P5, P9 and P15; the loss that each restore permits; lost positions; versions; receipts in Go and Python; the audit | A lost, a repeated and a replaced write |

The faults were kills, pauses, partitions, reboots, empty, old, slow, full and damaged disks, Byzantine modes, and changes of nodes, keys and
epochs. Imports, restores, `recovery apply`, the sinks and PostgreSQL were killed too.

Settings were the defaults, with two exceptions. The procedures used an archive directory with segments of 1 MiB, so that both chains were
archived. The engine pairs lowered `storage.min_skipped_entries`, so that a company could skip to a snapshot.

| Procedure | Steps |
|---|---|
| Release | An earlier release writes data, an archive, a backup and receipts, and all its nodes are killed under load. The new program verifies the backup, starts, and upgrades to rule version 4. One company then restores the old backup. |
| Restore | From the archive, with `--until`, from a directory, from a surviving node and without a backup; voters and a participant. |
| Recovery | Offline, once without a loss, and once with lost entries and two companies that rejoin. |
| Membership | A voter and a participant join from a snapshot. Keys rotate, a read replica and a participant are promoted, a voter is demoted, and members are removed and readmitted. One company then restores a backup from before all of it. |

## Results

These runs were on f51af9b0, after the last change of the product's code. All but the engine pairs mixed `raft` and `paxos` companies.

| Run | Voters + participants | Calls | Faults | Violations |
|---|---|---|---|---|
| `raft` with `pbft` | 4 + 2 | 92,685 | 35 | 0 |
| `paxos` with `pbft` | 4 + 2 | 77,571 | 29 | 0 |
| `raft` with `fastbft` | 5 + 2 | 69,709 | 32 | 0 |
| `paxos` with `fastbft` | 5 + 2 | 74,525 | 33 | 0 |
| Upgrades under load from 3455f9a, 342f113 and ccb60d1 | 4 | 109,447 | 29 | 0 |
| Nodes of e0a8ef4b beside new ones, and a read replica | 4 + 2 | 98,082 | 50 | 0 |
| Release, from those three, 139bd85e and e0a8ef4b | 4 | 50,796 | 84 | 0 |
| Restore, both recoveries and membership | 4 or 5, + 1 | 60,170 | 78 | 0 |
| Custody, first run | 5 + 2 | | 31 | [Not checked](#faults-of-the-recorders) |
| Custody, second run | 5 + 2 | 16,367 | 45 | 3, and 0 in the [corrected model](#faults-of-the-recorders) |

The same runs on 31287f3f, and others on e0a8ef4b and 7f6bc33e, gave the findings below. Two custody records of those commits, with 28,325 calls,
have no violation in the corrected model.

An archive restore lost 0.4 to 1.3 s of private writes, against the promised 5 s.

The examples of 0.3.0's freight guide, in shell and Go, and of its Python page ran with both programs. The same seven commands failed with
each: five intended rejections, a `reconcile` with differences and a watch that `curl` ends.

Of the 153 reproductions of earlier bugs, 152 passed on the final code. Ten of them needed an adaptation to a documented change,
such as `--identity` or the new positions. `outage_end_stalls_private_writes` failed beside the others, with a put of 305 ms against its limit
of 200 ms. It asks for idle cores, and there it passed three times, with 57 to 102 ms. On 94ea1fa8 and at a load average near 100,
`large_shared_requests_refuse_private_writes` had failed too.

## Findings

| | Finding | State |
|---|---|---|
| 1 | A company that restored a backup from before `upgrade-rules` refused the retry of a committed atomic request as invalid. With `final_refusal` it stored that refusal, which outlasted the catch-up (P9). | Fixed in a01e4eff |
| 2 | After a restore, repeating an old CSV file undid the correction by a newer file, if that one was imported first. Both commands exited with 0. | Fixed in 18f67091: the row is held |
| 3 | The manual omitted that a page token of 0.1.0 is refused, that the remark of a public transfer's reversal is confidential, and that an import treats `T00:00:00Z` as no time of day. | Documented |

## Faults of the recorders

- **4,100 mismatches and nine `ALREADY_EXISTS` in an upgrade from 0.1.0.** The recorder sent today's API to 0.1.0, which drops unknown
  Protobuf fields. A repetition with that load gave 4,119 mismatches, and classified them. All 22 `ALREADY_EXISTS` were retries of an update
  whose increments 0.1.0 had dropped, so the contents did differ. All 591 differing transactions had lost an increment or a `value_encoding`.
  3,412 errors were calls and operations that 0.1.0 or rule version 1 lacks. The other 94 were lists, which 0.1.0 does not read at one position.
  With only the API of 0.1.0 before the upgrade, the count is 0.
- **A refused page token in an upgrade from 0.2.0.** The first page came from 0.2.0. The [changelog](../CHANGELOG.md) lists that refusal, and
  a direct test repeats it. A token of 0.3.0 gets `ABORTED`, as after any restart.
- **Three reported leaks and three missing readers.** The model lacked the rule that an acceptance's event includes its offer's details.
  Its correction therefore goes to the offer's readers, and is not public if the offer is confidential.
- **Two restores that could not be repeated.** The kill had followed the command's last write. The error said so, and named the restore id.
- **A company that stopped in the first custody run on the final code.** It was the dishonest one. The mode `equivocate` signs a second version of each batch,
  and its victim then became the proposer. 120 ms later, the company found a batch in the shared chain that its log lacks, and stopped as if
  another installation had its key. Equivocating toward all others repeats that stop, also on e0a8ef4b. The others' chain kept growing, but the
  recorder needs every company's ledger, so it checked nothing.

## Not covered

- Power loss with unsynced writes, real networks, wrong clocks, S3, and more than eight companies.
- P1 beyond the faults above, P8 except through P4, and the timing promises P7, P12 and P13.
- The SDKs under faults, EDIFACT under faults, scoped tokens, OpenID Connect, CA rotation and custom contracts.
- A sink on a read replica, and the webhook after a lossy recovery, where it exits and names the position to resume from.
- The other examples of 0.3.0's manual, most of which need their own files or hosts.
