# Rejoining with abandoned entries

## Problem

An offline recovery keeps the shared entries that its participants hold. Another company can hold more. Its private
chain has woven those abandoned entries, and its later records follow them. It could rejoin only from a backup before
them, which loses those records, or without any record if no backup was that old.

## Options

| Option | Result |
|---|---|
| Cut the private chain before the first abandoned marker, and write the later values again | No new format, but those records lose their history, versions and request ids, so a retried increment runs twice. A custom contract's rows cannot be written back. |
| Keep the abandoned entries beside the shared chain | A third chain to copy, repair, archive and back up. An audit would have to execute them, and then undo them. |
| Load a snapshot from the other companies | It needs a state commitment after the recovery, and skips the company's own batches, whose ids a catch-up recovers. |
| Rewind in the running company, by a log record | No operator is needed, but each node replays its whole shared history at one log index. That would stall private writes (P12). |
| **Rewind in `backup restore`, and keep the private chain** | Chosen. The restore already works on a copy that a failure discards, and the other nodes copy its result. |

## Design

The restore asks the other members for their lists of recoveries, and trusts f + 1 equal reports, as the agent does.
One recovery certificate would be too little: that of a recovery which a later one has lost is valid too.

It executes the shared chain again up to the recovery's index, and cuts the chain there. The node then catches up like
any company that missed the recovery. No rule version changes.

**`SharedSize` now falls once in the private chain.** The ledger view, cursors, receipts and rebuilds all search by it.
Each uses `Rewinds.GetKeptSize`, the minimum of that size and all later rewinds, which never falls.

**Private transactions have read the abandoned state**: a holder condition, a custom contract's rows, the
configuration. Trusting their stored outcomes would do for an audit, but a rebuild needs their writes. The restore
therefore executes the abandoned entries in memory, and appends the rows that those transactions declare to the private
chain. An audit cannot check these rows, and says so.

**A private position among the abandoned markers is ambiguous in the ledger view.** A follower that read it before the
rewind holds abandoned entries, and a later one does not. Only the later one has the cursor `POSITION@G`.

**Request ids of abandoned entries are deleted**, because they would name other entries. Their tables are then merged:
a rebuild ignores deletions, and would take the ids from older runs. Pending shared requests are dropped too. Their
details can be encrypted under a key that an abandoned entry granted, and before rule version 4 their references
could name other entries.

## A snapshot of abandoned entries

A company that joined from such a snapshot has no shared entry to keep, and no ledger has the states that its private
transactions read: the snapshot's rows have been overwritten since, and a backup lacks the history before it.

| Question | Rejected | Chosen |
|---|---|---|
| Where does the shared chain restart? | At the genesis, which needs no network. But the kept entries would then follow the private ones in the ledger view, so a follower that rolls back to the last common position would miss every record. A new snapshot need not exist. | At the recovery's index, with the frontier that f + 1 companies report. The usual replay then reads the earlier entries from them. |
| How do audits and rebuilds get the private rows? | Trust the stored outcomes, which fails for a custom contract that copies shared rows. | The restore appends the whole private state to the chain. Replays skip the earlier transactions, and an audit prints their count. |

## Cost and limits

The restore takes as long as a rebuild of the shared state, and holds the rows that the abandoned entries wrote in
memory. It was not measured on a large ledger.
