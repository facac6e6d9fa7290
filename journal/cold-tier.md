# The old rows of the state move to the archive

## Problem

The archive bounded the chains, but not the state. Each record left 18.5 bytes on every node, and each write 9.8 more in the index of
histories: 6 TB a year for the largest company. Final refusals and shared ids without a date left a row for good too. A new node copied all of it.

An earlier implementation (commit `27ec434`, never released) supplied the tables, the filters and the idea of attached rows. It kept every
merge input for ever, repeated its catalog in each manifest, knew no linked writes, refusals or rewinds, and could not repair a table.

## Design

Every six hours the leader scans its flushed state for the rows since the last export, uploads them as tables, reads them back, and uploads
a catalog. It then commits a *head* of about 100 bytes, which names the catalog and each index's boundary. Each node rewrites its own keyspaces
without the rows from before the *previous* export. The node that receives a request attaches the old rows that the request reads.

| Question | Options | Choice |
|---|---|---|
| Where is the catalog? | In the metadata: 5 MB in each manifest after a year. A file of the state: a rebuild must derive it. An object in the archive. | The object, with a cached copy. Apply needs only the boundaries, so a restart, a copy and a backup carry 100 bytes. |
| What does apply see of a row that is due to be purged? | Whatever the node still has, as before: one read without an attachment makes the nodes diverge. Nothing. | Nothing. A row below the limit is hidden on every node, so the purge needs no mark in the manifest, and a forgotten read is a wrong answer that a model test sees on any node. |
| Linked writes run long after their request. | Hold back the limit: an outage of the consortium then fills the disk. Rewrite their rows with a new position: a new row format. Keep their rows in the metadata. | The last. Each export adds the rows that it is about to hide. |
| Two exports overtake a request. | Drop it silently, as before: the client waits for its timeout. Answer it as pending. | Pending, at once. The retry attaches newer rows. |
| Every id can have a final refusal. | Probe the filter for each request: a node without filters could take no write during an outage. Keep the latest date of an exported refusal in the head. | The date. A put under a new UUIDv7 needs no lookup and no attachment. |
| When is a merge input deleted? | A list of retired tables with their times: it depends on the nodes' clocks. Object names that start with the head's sequence. | The names. The horizon is the last sequence whose objects all precede the oldest base backup, by the store's clock. Whatever its catalog does not list goes, uncommitted uploads included. |
| How is a lost table repaired? | A second copy: twice the cost, and one more thing to erase. From the chain. | From the chain, as a *revision*: a new table for the same run and key range. Any node can commit one. A lost catalog is the same repair for every index. |
| An old directory backup names deleted tables. | Keep all inputs, as before: nothing can be erased. Refuse the restore. Repair it. | The restored company derives its tables again, and serves all other requests meanwhile. |

A checkpoint is the private index at the end of an export, not a digest of its tables. So it survives a revision, and the chain needs no new kind of entry.
The price is that a rebuild trusts the tables, which are authenticated, and which each full audit compares with a replay.

The indexes of disclosures and of views take their positions from the shared chain. A company that has skipped entries keeps its rows from before the last skip local,
because it could not derive them again. A rewind takes the abandoned ids from the request journal, and `backup verify` compares only the local records if the archive has deleted the backup's tables.
So neither needs a table.

For erasure: a revision takes its rows from the chain, so it omits what a redacted segment omits. Catalogs hold each table's first and last key, and
are deleted like tables. Attached rows are in the company log and its archived copy, and held rows in the metadata.

## Checks

`TestColdTierAnswersAsALocalStateDoes` runs three replicas that export, merge, purge, collect garbage, lose power and copy each other's disks, with
delayed requests, heads and batches, outages, and lost or corrupt objects. A map in the test predicts each outcome, read, scan, history, id and refusal.
It counts that apply sends no request. Three more tests add rebuilds, restores and a rewind. They find all of 14 planted faults, one of them only since the rebuilt rows are compared one by one.

## Measurements

`scripts/measure-cold-tier 5s 9 5 --rate 44000 --duration 30s --records 6000000 --request-ids 100000 --containers 300000` ran three times on 32 cores at `1121544d`, alternately with `off` in place of `5s`.
The archive was a local directory, so a store's latency is not included. The largest company ended with 1.8 million private entries, of which over 90% preceded the export before the last.

| | No exports | An export every 5 s |
|---|---|---|
| Private p50, ms | 10.7, 10.6, 8.8 | 10.8, 11.7, 9.5 |
| Private p99, ms | 55, 32, 29 | 48, 47, 29 |
| Handoff p99, ms | 307, 154, 149 | 315, 301, 140 |
| Cores of all nodes | 15.9, 15.2, 14.8 | 15.8, 15.7, 15.8 |
| State of a node, including containers and dated ids, MiB | 96, 87, 87 | 39, 49, 47, plus 3 of filters |
| An empty node is ready, s | 2.5, 2.3, 2.1 | 1.8, 1.8, 1.8 |

The latencies vary more between runs than between the settings. No run has lasted long enough for the filters to leave the page cache. A lookup reads one page for each run
whose key range has the key, because the filters of several runs are not interleaved.

## What went wrong

- The first model used a replica that purges nothing as its reference. Since every replica hides the same rows, that would have checked nothing.
- A corrupt catalog at the horizon made each collection fail. It now deletes nothing until the horizon has moved.
- If that catalog was missing instead, the collection deleted tables that later heads still named. The model showed it about once in 130 runs.
  It now also reads the next sequence's catalogs, and deletes nothing without any.
- The model required that half of the rows were purged. That share depended on the timing of flushes, and failed on a loaded machine. It now forces exports and requires all.
- With a hung store, an increment read its row on the goroutine of the client's stream. The SDK took the 2 s of silence for a failed node, and a batch
  with an unanswered attempt cannot be divided, so its other writes waited for the whole outage. Increments of archived values had the same fault.
  Both now wait in the background, and after one timeout all reads of rows fail at once until a probe is answered.

## Checkpoints for audits and rebuilds

A rebuild takes the records from the entries since the export before the last, with their stored outcomes, and reads the request journal from there or from
the start of the request window. It executes only the transactions of custom contracts. A lost *shared* state is still replayed from entry 0.

| Where does a daily audit start? | Cost |
|---|---|
| At the node's export and a certified snapshot | The auditor keeps nothing, but asks the audited node for each old row that a condition reads. It could not verify those answers without a Merkle tree over the tables, and a revision would change that tree. |
| At the end of its own last audit (chosen) | It trusts the node no more than a full audit does, and no revision affects it. The auditor's disk holds all records, as it did during a full audit. |

The checkpoint is the state at the end of the private chain, before the slots that have no marker yet, because later private entries can read the earlier shared state.
The states are compared on the records since the checkpoint, which the auditor collects in a second store. So a daily audit misses a row that a node has kept after its deletion, and
damage to older rows; a full audit finds both. On the day after a merge of 64 or more exports, it leaves out the rows in that run, whose scan would take hours.
