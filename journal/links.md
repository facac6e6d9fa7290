# Links between companies over real networks

## Problem

Release 0.1.0 had one TCP connection and one queue between two leaders. With 160 ms round trips, 1,500-byte packets and CUBIC, 0.1% loss stopped all handoffs: one connection carries about 150 kB/s at 0.5% loss, votes waited behind batches, and each lost packet held up everything after it for a round trip.

## Design

- **Three classes, each on its own connections.** Priorities on one connection do not work, because the kernel's send buffer and the receiver's back-pressure are first in, first out.
- **Chunks in rotation over many connections** on links with round trips of 20 ms or more. The sender reads `TCP_INFO` and writes only what a connection's congestion window sends at once, so no data waits behind a connection that has just lost a packet.
- **Copies use only spare capacity.** New data goes first. A chunk gets its second copy at once if the link is not congested, and otherwise only when its acknowledgement is overdue.
- **One window over all data connections,** driven by the one-way delay of control packets. Without it TCP fills the buffer of the slowest router, and control waits there although it has its own connections.
- **Superseding stays in the agent.** The first interface had keys by which a message replaced a queued one. The agent can do better with the unacknowledged bytes of each class: it builds a heartbeat only when the last one has left.

## What failed on the way

The first window only shrank by a factor for each round trip with excess delay. When a route became 80 ms longer, it took more than 7 s to reach its minimum and measure the new base, and payload was 5 s late by then. Now the third decrease in a row goes straight to the minimum. In the same test on a virtual clock, the worst delay is 2 s and the link is normal after 5 s.
