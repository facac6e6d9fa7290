# Request ids in the private chain

## Problem

The chains determined every row of the state except those of request ids and final refusals. If all nodes lost such a file and there was no archive, the
company needed a restore, and that restore had to guess. Three rounds of fixes added guesses: a refusal by date, a row for each lost transaction, a range
of future dates, and a list of retries in each log frame. Testers broke each one, because the information was gone: a retry and a new request with equal
contents differ only in the id.

## Options

| Option | Result |
|---|---|
| The id in each private entry | A receipt would show it to other companies, and their verifiers of 0.4.0 would refuse the longer entry. It also defeats the [precompressed blocks](precompressed-blocks.md), whose entries share a suffix. |
| One further entry for each log entry | Doubles the entries of a company that writes one request at a time. |
| A second keyspace with the same rows | Expires with the ids, but is lost with them when `tables/` is. |
| The request lists of the shared chain | Cover only shared requests, from rule version 3 on. |
| **Rows in the metadata, and in one private entry for each 16 KiB** | Built. |

## Design

Every row with an outcome is appended to a buffer in the log lane's metadata. A rebuild needs that metadata anyway, and each node has it in three files.
At the end of a log entry, each full 16 KiB becomes an entry of kind 11, so the chain's repair and its archive cover it. A rebuild reads these entries only
if the tables of all nodes do not prove complete. It then gets the exact rows, with their buckets, and the node goes on without a restore.

The journal has no deletions. A restore that drops rows, after an offline recovery or a loss, starts it again from the remaining rows.

Apply rules 6 start it with the stored rows. Writes wait for that copy, so it takes 65,536 rows in the first log entry of each second, and the metadata has its cursor.
A flush follows each step, because a replay without those rows could not repeat it. The first version copied 262,144 ids at once and left out the others, which
a reviewer showed to be a day without protection for any busy company.

For a ledger without a journal, as of 0.4.0, a restore keeps the refusals by date and by transaction, and takes the shared ids from the request lists.
The list of retries in the log's hard state is removed, since no log of 0.4.0 has it. During a rolling upgrade, such a restore thus stops at a possible retry again.

## Cost

A row has about 46 bytes for a UUIDv7, 30 after compression, and stays in the chain for good. In one run of 20,000 requests with one tiny put each, the private chain
grew from 142 to 748 kB, which is the worst case: the SDKs' batches share one row. The effect on latency was not measured. One entry in about 350 requests is of the new kind, which the `audit` of 0.4.0 refuses. A rebuild that needs the journal reads the
private chain from its start, as one of the records does.
