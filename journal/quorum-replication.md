# Sending each entry at once only to a quorum

## Problem

At 44,000 writes a second the 45 nodes used about 16 cores, and the shared disk's syncs and the wake-ups around them were
the limit. Every entry cost five syncs and eight messages, although a commit needs three disks.

## What was built

The leader sends an append at once to two eager followers, and to any follower with clients. The other two get one bundle
every 10 ms or 256 KiB, which they store with one sync and answer with one message. An entry now costs three syncs and four
messages, plus about 200 syncs a second for the company's bundles. A commit index is no longer sent alone after 1 ms, but
with the next bundle, or at once to a follower with clients.

The price is that a commit waits for the slowest of three disks rather than the median of five. A commit that takes three
times the mean, and at least 2 ms, is therefore sent to everyone, and the first followers to acknowledge it become eager.
The same race runs once a second, because a follower that is slow from the start raises the mean and is never overdue.

## Measured

`nerova bench --rate 44000 --duration 8s --containers 20000` on 9 x 5 nodes, alternating. Other work kept the 32-core
machine at a load average above 100, so only the differences mean anything, and they are within the noise of single runs.

| Version | Private p50 (ms) | Private p99 (ms) | Handoff p99 (ms) | Cores |
|---|---|---|---|---|
| All followers at once | 14.5, 13.2, 10.3 | 36.6, 36.4, 32.4 | 141, 132, 126 | 14.8, 14.9, 16.3 |
| A quorum at once | 12.1, 10.2, 10.4 | 30.2, 26.8, 28.7 | 121, 106, 119 | 13.6, 14.7, 14.4 |

The expected loss in the tail did not appear: on one saturated disk, fewer syncs outweigh the smaller choice of disks. It
was not measured on separate machines, where it could.

## What is left

A profile of one company's followers at 20,000 writes a second on 4 x 5 nodes, as shares of their CPU:

| Work | Share |
|---|---|
| Applying entries | 43% |
| The log's write and sync | 16% |
| Sending the reply | 8% |
| Decoding and the engine | 7% |
| Waking the sync and apply goroutines | 4% |
| The sync counter | 0.7% |

Three changes were considered and not built. Mapping the sync counter into memory would save the last row. Applying only once
per bundle interval on eager followers would save at most half of the wake-ups. Syncing on the network reader's goroutine
would save the other half, but a hung disk would then stop heartbeats too, and slow disks everywhere would depose the leader.

## Reads

Each round of heartbeats for a read went to all followers, and took their queued appends with it. In the aged mix every request with a late report takes a read index, so nearly no bundle formed.
Within a second of a selection, the round now goes to the eager followers alone. If it is overdue like a commit, it goes to all, as do the later ones until the next selection.

A company of five beside three of one, on three busy cores at 20,000 aged writes a second, took 7,531 and 7,527 ms of processor time instead of 7,582 and 7,834. The private median / p99 fell from
14.3 / 62 and 14.7 / 67 ms to 12.7 / 53 and 12.7 / 50.
