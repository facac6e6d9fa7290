# Relaying the log through followers

## Problem

A leader sends each entry four times, so its network and its encryption grow with the company's size while the followers' do not.

## What was built

The leader sent entries only to its two eager followers. For each other follower it sent one of those two an append without data, which
that follower filled in from its own log, checked against the digest, and passed on. That halves the leader's bytes. The code is in the commit
"Relay the log through the eager followers, for a comparison".

## Measured

One company on five machines of 4 or 8 cores, with packets of 1,500 bytes and round trips of 3 ms, at 100,000 private writes a second. Three
alternating runs of 10 s each.

| | Leader's process, cores | Leader's machine, cores | p50, ms | p99, ms |
|---|---|---|---|---|
| Direct | 0.66, 0.69, 0.67 | 0.83, 0.94, 1.03 | 22, 27, 31 | 38, 52, 54 |
| Relayed | 0.60, 0.64, 0.65 | 0.85, 0.71, 0.83 | 24, 26, 30 | 2,687, 46, 56 |

The follower that served the clients used 1.1 to 1.3 cores either way. Once followers take the clients and compress, the leader is not
the busiest node, so relieving it gains nothing.

An earlier comparison at 300,000 a second, with large packets, favoured relaying: it committed 297,000 to 300,000 a second, against 209,000,
250,000 and 300,000. All of that load went through one connection to one follower, which used 1.7 to 2.3 cores against the leader's 1, and the
machines differ in speed. The follower that a run drew probably decided it, but that was not isolated. One relayed run there also paused for 2.7 s.

## First decision

Entries went directly. Two of six relayed runs had a pause of 2.7 s, as did one of three runs of
0.1.0, and no direct run of this version; the cause was not found. Relayed and direct appends also
overtake each other whenever the eager followers change, and the relay failed some of the random schedules. Relaying would be worth finishing
where the leader's link is the limit.

## Multicast from the followers

That conclusion was wrong at higher rates. With the clients spread over the followers, the largest company committed only 140,000 of 182,000 private writes a
second. Its leader's machine spent 1.1 cores outside the process on 68 MB/s out and 24 MB/s in, and was 92% busy as seen from its host.

Most of those bytes are frames that a follower has compressed and sent to the leader. That follower now sends them to all nodes at once. The leader searches each
outgoing packet for recent frames and replaces them by a reference, and the receiver puts them back. A receiver that lacks a frame fetches it from the leader, which then
sends that pair of nodes whole frames for 50 ms.

| | Direct | Relay through two followers | Multicast |
|---|---|---|---|
| Copies of a private frame that the leader sends | 4 | 2 | 0 |
| Copies on the network, with the request | 5 | 5 | 4 |
| Added hops before a commit | 0 | 0 | 0, or 2 after a fetch |
| Changes to the log's protocol | none | appends overtake each other | none |

The layer lies below the company log, which sees the same packets in the same order, or a loss. A frame's id is 16 random bytes: a fast hash of the contents would let a client
craft a collision, and SHA-256 would cost each node a pass over the data.

The aged mix at the largest company's share of 550,000 writes a second, on the same five machines, one run each:

| | Leader sends | Its machine, outside the process | A follower with a client sends | Private p99 of the median second |
|---|---|---|---|---|
| Direct | 62 MB/s | 0.90 cores | 7 MB/s for half of the load | 97 ms |
| Multicast | 29 MB/s | 0.56 cores | 11 MB/s for a quarter | 44 ms |

The second run also had the cheaper filter checks of `tail-latency.md`, and another leader, so only the bytes are this change's own gain. At 600,000 a second on 45 machines,
the leader answered 40 fetches in 12 s. What it still sends is mostly the other companies' blocks.

A follower compresses only 16 KiB or more. A busy one therefore gathers requests for up to 4 ms, until they fill a frame.
