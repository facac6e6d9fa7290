# Work that grew with a history or with deletions

Three requests cost more the more had happened before them. All figures are from one run each on four cores of a heavily loaded machine, so compare each only with its control.

## Movements of one container that are reported late

The sender's node checks a move whose event time is not live against the time at which the holder received the container. For a move that is not the latest, or after an
undated transfer, `FindEarliestTime` projected the history for each request.

That bound depends only on the holder changes and on the movements of earlier custodies. `EarliestTimeCache` therefore keeps it with the range of history ends for which it holds. A request
reads the entries since that range, and projects again only if one of them can change the bound. A seeded test compares the cached and the projected result, with time corrections,
operations of the same request and queries of an older state.

One company sent 500 single movements a second for one container, each 60 to 62 s late, among four companies of one node:

| | Commits a second, at 15,000 entries | Median | p99 |
|---|---|---|---|
| Before | 500 | 1,155 ms | 1,230 ms |
| With the cache | 500 | 32 ms | 55 ms |

We expected the rate to collapse, as it did in 0.5.0. The [queue](preparation-queue.md) hides the cost: after 1 s it defers the requests and prepares them in groups, with one projection for each group.
The median then stays above 1 s and grows with the history.

A key of only the container and its `HolderIndex` would be wrong, because a correction of an earlier custody changes the bound and leaves that index. A movement in an ended custody still
projects the history since its time, but a company's allowance limits those to 32.

## Edits of old entries

A correction with details needs the readers of its event. Under rule version 6 with a participant, so does every correction and retraction, for its [audience](custody-audience.md).
Each walked the history back to its target, so a request of 300 retractions among 8,000 movements exceeded the limit of 2,000,000 reads.

| Change | What it gains by itself |
|---|---|
| A `Forecast` keeps a `referenceIndex` for each container | A request walks a history once, also for its disclosures' superseded details. A seeded test compares the projections with and without it. |
| The audience of a movement whose correction count is 0 comes from that entry alone | A single retraction reads no history. Entries before rule version 5 have no count. |
| The search for disclosures is kept for each container | A request that alternates between containers no longer restarts it for each operation. |

The first attempt at the second change did not decrypt the entry, and so lost the readers of its grant; the test of the payloads' reader IDs found that.

## A page after many deletions

A scan passed every deletion under its prefix, until merges by size happened to reach the oldest run. Three changes apply:

| Change | What it gains by itself |
|---|---|
| A page ends after 16,384 deleted records | It bounds one call. The manual has always said not to stop at an empty page. |
| 2^20 skipped unflushed deletions make a flush due | Without it, an idle node can keep them in memory, where no merge reaches them. |
| Skipped stored deletions make a merge of all runs of their keyspace due | The next first page is as fast as one without deletions. |

The merge is due once scans have skipped a quarter as many deletions as the keyspace has rows, so merges cost at most a constant multiple of what scans have lost. The counter belongs to the
oldest run, and that of the flush to the view's generation, so a list that still reads an old view starts nothing twice. This merge rewrites every table, because an ordinary one keeps a table that
overlaps no other, with its deletions.

A client of one node asked for `prefix=q/&page_size=10` about 20 times a second, after the deletion of all records under that prefix. The figures are medians of windows of 3 s:

| Deletions | Before | First window | From the second window on |
|---|---|---|---|
| 200,000 | 10 to 14 ms | 5.4 ms | 1.0 to 1.1 ms |
| 2,000,000 | 134 to 276 ms | 4.7 ms | 0.8 to 1.0 ms |

Once a company has a [cold tier](cold-tier.md), a deleted record is a row of its own until it is exported and purged. The page limit counts those rows and the archived deletions, but no local merge may drop them.
