# Skipping to a snapshot

## Problem

Only a new company could start from a certified snapshot. A member that returns after ten days has missed 3.5 billion
entries, and replays for 2 to 5 hours before it votes. Unlike a new company, it has a private chain, pending requests,
stored votes, and clients whose private writes must go on.

## Decisions

**A record in the company log, not an offline command.** A command would stop private writes, and would need every node
stopped at the same log index. The skip record is a marker for many slots. The log lane applies it at once, and each
node's shared lane is paused until that node has loaded the snapshot. That pause follows from two stored positions, so a
crash needs no recovery code. The agent's votes stay unless their epoch has ended.

**No skipped slot has a batch of the company.**

| Option | Result |
|---|---|
| Put the outcomes of pending requests in the skip record | Nothing indexes a batch, so the vote waits for a scan of all skipped entries. |
| Search for them after the skip (`27ec434`) | It needs a second record type, and a separate scan to detect a rollback. It does not recover the request ids of a lost generation, so a retry after a restore could run twice. |
| **Replay up to the company's last batch in the snapshot, and skip the rest** | Chosen. The snapshot has that batch's number. The usual replay then gives outcomes, recovers request ids and detects a rollback. |

An absent company sends no batch, so its last one is at the start of its absence. The cost falls on a company that came
back briefly in between, or restores an old backup: it replays up to its last write. So does one whose pending batch is
ordered after its return, and before the snapshot that it obtains.

**The load is one task of the shared lane.** `27ec434` flushed between steps. A backup or a copy could then hold a half
overwritten state, which only a snapshot could repair. Now every flush has the state of some slot, and the log lane
flushes alone meanwhile. The changed rows outside the container table stay in memory until the load ends. The table is
overwritten in place, because it never moves or deletes a row.

**A node that finds no snapshot executes the skipped entries.** That is a follower which returns much later, or a
restore from a continuous backup whose base precedes the skip. A second skip would not always do, since the company may
have written since the first. It takes as long as a replay. It must capture no state: the first version hashed a
snapshot whose position had no root yet, and the node then reported a divergence.

**Every node keeps the same segments.** A node's shared lane can be anywhere behind the log when it applies the record.
It appends verified entries up to one past the leader's size, and seals its segment there. The extra entry means that no
flushed segment is rewritten. The skipped entries are copied in the background, like those of a new company. That copy
is one chain from the first gap to the end of the last, so the entries between two skips are stored twice.

**Every voter keeps the last certified snapshot.** Writing one only while a member is absent would miss a company that
was healthy until its restore. The leader pauses its replay only for a snapshot that f + 1 companies offer. A liar could
otherwise offer the valid manifest of a snapshot that no honest company has, and serve it slowly.

**No new version of the apply rules.** That was the first plan. But an activation waits until every node is connected,
which a returning company may not achieve, and every node of protocol version 4 knows the record. The previous release
refuses a directory with a flushed skip, at its chain mark.

**Only a later epoch starts a search without a count of missing entries.** The first trigger was that f + 1 voters are a
window of slots ahead. A participant lags by up to a second on purpose, so it could have asked for manifests constantly.

## Measurement

`scripts/measure-return skip 4000000`, run once on 11 shared cores: after its start, the company committed a private write
in 0.15 s and a shared one in 7.9 s. The snapshot had 355 MB; its download on loopback took 1.6 s, and its load 5.2 s.
That covers 4.1 million skipped entries. Neither billions of entries nor a slow link were measured.

## Limits

- No company skips over an offline recovery, or to a snapshot in which it has another role.
- The time for 50 million containers was not measured again. `27ec434` voted 129 s after its start at that size.
