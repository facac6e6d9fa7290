# Which node a client uses

## Problem

The SDK of 0.1.0 moved every client to its company's leader. The leader then did all TLS, decoding, reading and
compression beside four idle followers, and its failure made every client shake hands twice: once with any node, and
once with the new leader. That took 0.1 s with one client and 2.8 s with 4,100.

## Decision

A client picks a random near node, and leaves it only if it fails, is reported as slow, or leads.

- **Near** is measured with one TCP connection to each node. A TLS handshake with each would multiply the storm by five,
  and taking the first node to answer would send every client on a LAN to the same one.
- A client of a node that has just been elected stays for 30 to 60 s, so an election causes no handshake. A client that
  has had 10,000 results from a leader moves at once: few are so busy, and each matters.
- A node without a leader keeps its clients for 300 to 600 ms, which covers an election. 0.1.0 dialed all other nodes at
  the first such reply.
- `PreferLeader` keeps the old rule for callers that want it.

## Failover

10,000 clients sent 11,000 private writes a second to one company of five nodes, whose leader was killed.

| Machines | Version | Longest pause |
|---|---|---|
| five of 4 cores | new | 24 ms; 23 ms |
| the same | 0.1.0 | almost no write for the run's last 3 s, and a p99 of 6.4 s |
| one of 32 cores | new | 12 ms; 11 ms when a follower was killed instead |

The first run on separate machines collapsed before the kill, with the generator at 6.6 cores and 8 s behind. Each of its clients had
probed every node, and a fifth of them then left the leader within 2 s. The clients of one process now share their probes and the leader's name.
The first version also stayed on a follower that refused writes for its full disk.

## Capacity of one company

Two clients offered about 590,000 private writes a second to five machines of 4 cores. The hosts were noisy, and the runs marked * had a generator
that collected garbage.

| Clients use | Compression | Committed a second |
|---|---|---|
| the leader, 0.1.0 | leader | 278,000; 329,000*; 329,000 |
| the leader | leader | 282,000* |
| followers | leader | 372,000* |
| **followers** | **followers** | 484,000; 317,000*; 401,000 |

With one client, compressing on its follower gave about 358,000 a second for the whole consortium, against 330,000 with the client on the leader and 305,000 for 0.1.0.
These runs cannot separate the gain of compressing on followers from the noise. It stays because compression was 36% of the leader's profile. A client uses
one follower at a time, so a company needs several clients to use all of them.

## What it costs

A private write takes one more round trip between nodes: the median was 14 ms against 12 ms. On one machine at 44,000 a second, the nodes took 14.5 cores against 13.8.
A follower also answered a handoff only after the certificate's commit, so the leader now tells it of each certificate at once.

## Unbatched clients

The largest company's share of 100,000 writes a second on 10,000 connections is 25,000 on 1,111. With random ids on an empty ledger, its p99 was 33 to 37 ms for
private writes and 100 ms for handoffs. The leader's process took 1.0 cores, and each follower's 1.2 to 1.5. The profile is flat; system calls are its largest item, at 18%.
