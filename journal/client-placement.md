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
