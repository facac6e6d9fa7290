# Links between companies over real networks

## Problem

Release 0.1.0 had one TCP connection and one queue between two leaders. With 160 ms round trips, 1,500-byte packets and CUBIC, 0.1% loss stopped all handoffs: one connection carries about 150 kB/s at 0.5% loss, votes waited behind batches, and each lost packet held up everything after it for a round trip.

## Design

- **Three classes, each on its own connections.** Priorities on one connection do not work, because the kernel's send buffer and the receiver's back-pressure are first in, first out.
- **Chunks in rotation over many connections** on links with round trips of 20 ms or more. The sender reads `TCP_INFO` and writes only what a connection's congestion window sends at once, so no data waits behind a connection that has just lost a packet.
- **Copies use only spare capacity.** New data goes first. A chunk gets its second copy at once if the link is not congested, and otherwise only when its acknowledgement is overdue.
- **One window over all data connections,** driven by the one-way delay of control packets and by the loss rate. Without it TCP fills the buffer of the slowest router, and control waits there although it has its own connections.
- **Superseding stays in the agent.** The first interface had keys by which a message replaced a queued one. The agent can do better with the unacknowledged bytes of each class: it builds a heartbeat only when the last one has left.

## How many connections

Two 8-core virtual machines ran the transport alone, with 160 ms round trips, 1,500-byte packets and 0.5% random loss each way. Both ends sent 160 control messages of 250 bytes a second, and one payload message every 25 ms, for 60 s. Each figure is the p99 delay above the fastest message, in ms, as the range over two to four directions.

| Control and payload connections | Control | Payload, 100 kB/s | Payload, 1 MB/s | 800 kB at once, slowest of 12 |
|---|---|---|---|---|
| CUBIC 1 and 1, no copies | 14,215-17,276 | 2,026-2,882 | | |
| CUBIC 4 and 4 | 69-70 | 3-4 | | |
| CUBIC 8 and 12 | 3-51 | 3-4 | 173-207 | 536-650 |
| **CUBIC 12 and 16** | 2-9 | 2-3 | 135-137 | 408-639 |
| CUBIC 16 and 20 | 4-7 | 3-4 | 137 | |
| BBR 1 and 1, no copies | 276-283 | 187-208 | | |
| BBR 4 and 4 | 25-62 | 4-7 | | |
| **BBR 12 and 16** | 2-10 | | 139-157 | 224-302 |

The first guess for control was two connections, since it carries only 40 kB/s. But a congestion window counts packets, and small messages use it up as fast as large ones. With 12 and 16 CUBIC connections, 5% loss added 214 to 332 ms to control and still carried 200 kB/s. BBR matters only for bursts. These runs preceded the loss signal below; on the emulated path it left the figures at 0.5% loss unchanged.

## What failed on the way

The first window only shrank by a factor for each round trip with excess delay. When a route became 80 ms longer, it took more than 7 s to reach its minimum and measure the new base, and payload was 5 s late by then. Now the third decrease in a row goes straight to the minimum. In the same test on a virtual clock, the worst delay is 2 s and the link is normal after 5 s.

**Delay alone misses a small buffer.** The model in the tests has an unlimited buffer, and there control was at most 116 ms late. Behind a real 5 Mbit/s limit it was 371 to 637 ms late. A path emulated on a TUN device showed why: a buffer of 25 ms drops packets before the delay reaches its 40 ms target, and 32 connections barely back off. The window now also shrinks on loss. A fixed threshold of 3% then cut a path with 5% random loss to under 200 kB/s, so only loss above twice that at a low load counts. Single runs of 40 s on a busy machine, with 1 MB/s offered in both directions of 5 Mbit/s:

| Buffer, algorithm | Packets lost, before and after | Control p50 / p99 before, ms | After |
|---|---|---|---|
| 1 s, CUBIC | 0, 0 | 42 / 132 | 38 / 114 |
| 25 ms, CUBIC | 5.0%, 1.6% | 91 / 409 | 9 / 238 |
| 25 ms, BBR | 27%, 1.6% | 257 / 696 | 10 / 242 |
| 5 ms, BBR | 34%, 6.1% | 285 / 958 | 130 / 349 |

It costs throughput: 23% with CUBIC and 6% with BBR at 25 ms, and 72% with BBR at 5 ms. With 5% random loss, BBR still carries 1 MB/s, but was up to 8 s late while it learned the base rate.

**Very thin links.** Three links sharing 1 Mbit/s with a 200 ms buffer each offered 10 kB/s of control and 16 kB/s of payload. Copies, early reports and a least window of 16 KiB overloaded it: 16% loss, and control 1.1 s late at the median. With a least window of 4 KiB, and no early copies or reports while little payload congests the link, that became 4% and 90 ms. The p99 is still 1.0 to 1.4 s. Using only two connections of each class there was tried and dropped: it helped in some runs, and delayed control by 6 s in another.

**Opening connections closed the session.** On a thin link, 31 handshakes at once passed their timeout, and the acceptor took each abandoned one for a failed connection of the session. Now four are dialed at a time, and a connection joins only after the dialer's first frame.

**A chunk as large as the window.** On a short, thin link, control was sometimes 430 ms late. The peer acknowledges whole chunks, so the link settled into one burst for each window, and the delay between bursts looked low. Its own queue also raised the least round trip until the link counted as long. A chunk is now at most a quarter of the window, and that minimum does not rise under load.

## The resulting connections

| Class | Carries | Connections: round trip under 20 ms | 20 ms or more |
|---|---|---|---|
| control | Proposals, votes and acknowledgements | 1 | 12 |
| payload | Batches | 1 | 16 |
| bulk | History for a company that is behind. It gets what payload leaves, and at least an eighth. | 1 | 4 |

On a long link, a lost packet holds up its connection for a round trip. So the connections are used in turn, and each control or payload
message goes on two of them. When the delay or the loss of the link rises, the sender stops copying payload and sends less of it.
If that is not enough, it stops copying control messages too. [Metrics](../docs/operate/monitoring.md) give the bytes of each link and class.

This table shows the delay that 0.5% random loss adds at the 99th percentile. It was measured between two virtual machines with 160 ms
round trips and packets of 1,500 bytes, for 60 s in each direction. Control messages of 40 kB/s were at most 10 ms late in every case.

| Payload | CUBIC | BBR |
|---|---|---|
| 200 kB/s | 3 ms | not measured |
| 1 MB/s | 137 ms | 157 ms |
| 800 kB at once, every 5 s (the slowest of 12) | 639 ms | 302 ms |

## Standby connections

A new leader needed three round trips for each link (TCP, TLS and the hellos), which is 540 ms between continents before the first vote. Three designs were compared on paper:

| Option | Idle connections | Covers |
|---|---|---|
| Each follower keeps a full link to each leader | 32 more for each follower and company | every change of leader |
| The successor dials before a planned move | none | planned moves, with a new phase in the transfer |
| **The probe stream goes to the leader, and becomes the link's first connection** | none | every change of leader |

With the third, the successor sends its first message after one round trip (`TestSuccessorIsLinkedAfterOneRoundTrip`). Both ends still dial, since the standby connection may be dead.
A promoted connection wins against those, or the tie-break by name would restart half of the sessions two round trips later.

## Connections by traffic

With 31 members, 32 connections on each long link made 750 for each leader. Above ten members a long link now starts with five, and each class gets one connection for every two segments that it carries in a round trip, up to the
old counts. The dialer sees both directions, so the other end need not ask. By that rule the paced traffic of 31 voters on three continents seemed to need about 270. On separate machines a node had 375 to 535 sockets, with its probes and clients.

Four segments for each connection would suffice for CUBIC's window. But both copies of a message wait if both connections are recovering a loss, and that chance grows with the square of their load; with f voters down, every such wait
delays a slot. Up to ten members all 32 stay open, because opening 14 more takes about 2 s between continents, and a burst would wait for them.

A connection that has been surplus for 15 to 30 s is retired: the dialer sends a last frame, the other end answers with its own, and only then is it closed, so the session loses nothing.

## No copies on a lossless path

At the cloud case's 20 ms, every vote and batch went twice although no packet was ever lost. A link now copies at once only until 1,000 segments in a row have needed no retransmission, and again after the next one.
Overdue chunks are copied as before. By calculation, a path with 0.5% loss is without copies for 0.7% of its segments; that was not measured on a real path.

Alternating runs on one machine, with the [method of the pacing](queueing-pacing.md#problem). A pair is the private and the handoff median in ms.

| Case | Always | Only after a loss | Cores |
|---|---|---|---|
| Cloud | 12.2 / 107, 10.8 / 103 | 11.8 / 104, 10.5 / 99 | 14.6, and 14.0 |
| Cloud, in memory | 6.5 / 86, 6.6 / 85 | 6.5 / 84, 6.3 / 84 | 17.0, and 16.5 |
| 31 x 1 in memory, cloud, 10,000 a second | 8.4 / 123 | 7.2 / 113 | 21.0, and 19.2 |
