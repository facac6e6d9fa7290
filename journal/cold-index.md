# The cold part of the indexes moves to the archive

## Problem

The archive bounded the chains, but not the state. Each record left 20 bytes on every node, and each write 14 more in the index of
histories: 7.6 TB a year for the largest company. A shared request whose id is not a UUIDv7 left a row for good too. Replacing a node or
taking a first backup copied all of it, and the largest merge needed as much free space again.

## Design

The leader scans its flushed state for the rows that were written since the last export, uploads them as tables and commits a record that
lists them. Each node then rewrites its own keyspace without the rows from before the *previous* export. The node that receives a request
attaches the old rows that the request reads, so apply never reads the archive.

| Question | Options | Choice |
|---|---|---|
| What is uploaded? | Each node's own runs: five copies, again at each merge. Tables derived from the chain: needs an external sort. One node's rows by position. | The last. A record's row already holds its position, and a scan is already sorted. |
| How does a node forget? | Drop whole runs by a watermark: custom contracts share the keyspace, and merges blur the watermark. Filter rows in ordinary merges: an older row of the key can reappear. One merge of all runs. | The last. It rewrites one export's worth for each export, and a row that is found locally is always the newest. |
| How is a deletion remembered? | Keep the store's tombstones: they have no position, and the row cache cannot tell one from an absent key. An ordinary row with a position. | The row. The state store needed no change. |
| What if an export overtakes a request? | Compare with the latest export: every request in flight is dropped at each export. Purge one export behind. | One behind. A request is dropped only if two exports pass it, and the client's retry then runs. |
| Encryption | age, as for segments: a reader needs the header and the last 64 KiB of each object first. AES-GCM for each block. | For each block. A filter page is then authenticated on the local disk too, and can be read by itself from the archive. |
| Merging | None: a scan costs a request for each of 800 runs after a year. Whole runs at once: hours without a change of leader, and two copies of the filters. One table for each log record. | One table at a time, eight runs into one. Four would halve the runs, but store each row six times instead of four. |

## Filters

Two bytes a record leave 14 bits for the filter, and each false positive is a request that a new key waits for. The blocked Bloom filter of
the local tables passes 0.2% of absent keys at that size. Sorted fingerprints in the Elias-Fano code pass 0.024%. Each page picks its own
fingerprint width so that it is exactly full, which makes pages addressable without an index. The bound for 14 bits is 0.006%.

A lookup reads one page for each run whose key range covers the key. One filter for all runs would save reads but no false positives, since
it must also say which run to ask. Only the receiving node reads these filters, and never on a lane.

## Checks

`TestColdTierAnswersAsALocalStateDoes` runs three replicas that export, merge, purge, lose power and copy each other's disks, with delayed
requests and edits and an archive that fails. It compares their digests, reads, scans, histories and old views with a replica that purges
nothing, and counts that apply sends no request. Each of eight planted faults failed it, such as purging under a catalog that is not yet durable.

## Three sizes

One company of three nodes ran on separate virtual machines, with SeaweedFS on others. To imitate age, `local_size` and `local_index_size` were
512 MiB, `cache_size` 64 MiB and `index_memory` 32 MiB. The load was 10,000 private writes a second of the aged workload, in which half of
the writes create a key. The measured follower used 4 cores. Each range covers three runs, and the page cache was dropped before a graceful restart.

| Private entries | 3 million | 31 million | 933 million |
|---|---|---|---|
| Ready after a graceful restart | 0.27-0.31 s | 0.30-0.46 s | 0.40-0.43 s |
| Ready after SIGKILL | 0.27-0.39 s | 0.34-0.48 s | 0.28-0.76 s |
| Ready from an empty disk | 1.9-2.5 s | 7.2-7.9 s | 6.1-9.6 s |
| First backup | 0.3 GB, 2.7-3.3 s | 1.4 GB, 14-18 s | 0.6 GB, 5.2-5.4 s |
| Repeated backup | 0.8-2.0 s | 1.8-4.7 s | 1.0-1.8 s |
| Resident MiB; its peak during the preload | 657; 657 | 750; 1,277 | 452-1,258; 1,946 |
| Local MB: chain, state | 189, 52 | 543, 585 | 541, 46 |
| Local MB: filters, segment indexes | 0, 0.3 | 18, 4.0 | 1,653, 35 |

Nearly all entries created a record, so the filters take 1.77 bytes for each. The largest ledger differs from the others in three ways. Its
preloaded values had 7 bytes instead of 200, it had no index of histories, and its machines had 8 cores. It was also measured just after a
purge, which flatters its copies: its state can be 250 MB larger. A run with 300 million standard entries was lost, because its S3 server did
not start. No node exited in eleven restarts after SIGKILL.

The p99 of each second was mostly 20-30 ms at 933 million entries. Its median was 21 ms at 3 million, on other machines, so that is no
controlled comparison. The S3 server was on the same network, and only five runs existed where a year leaves 13 on average.

With 30 ms added to each packet of the server, four pages of 100 archived entries each took 768-1,029 ms for a container, and 291-368 ms for a record.
That includes 32 ms for starting the command.

## Without an archive

A node with an empty disk copied 302 million standard entries, 19.7 GB, in 193 s. The target is 120 s. The limit was the network between those
machines: the copy ran at 104 MB/s, and one plain HTTP download at 82 MB/s. Eight workers instead of four took 215 s, and a second
source left the rate at 102 MB/s, so neither was kept. On a faster network, the four cores would need about 125 s: a third of the node's time
is decompression, and 28% each hashing and writing.

## What the runs found

| Finding | Change |
|---|---|
| A purge waited for a moment without merges, and at 500,000 writes a second none came for 100 s. | A waiting purge holds back new merges. |
| A filter probe took 19 µs, most of it to open the file. | 512 files stay open: 4.6 µs, on a busy machine. After a year most probes will open a file again. |
| The S3 server ran out of volumes, and 643 million rows piled up. Nodes keep the last export, so the purge had no room, and no write could cause the next export. | An oversized export is followed at once by another. The state then fell from 17 GB to 34 MB on its own. |
| Merges and the history index filled a disk that was already refusing writes, and the node stopped. | Jobs reserve their space, and the index waits. |
| Clients moved to the new node, which was idle but had no filters. The worst second's p99 was 3.6 s. | That node asks clients to leave. In one more run the worst was 85 ms. |
| The SDK put a write that needed the archive in one request with unrelated ones. | The node names those writes, and the SDK sends them apart. |

An export ran at 850,000 rows a second, and stored 15 bytes for a record and 10 for a write in a history. That is over 50 times the
largest company's rate, but less than a bulk load's, so the state grows during one. The catalog of a year has about 80,000 tables in 5 MB, which
each manifest repeats. Encoding and decoding it took 56 ms.
