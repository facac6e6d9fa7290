# Idle connections from a proxy's address kept the voters from reconnecting

**Found by** an independent model that tested the known bugs.

**How it showed.** With 136 idle connections to each consortium port, two voters stayed unreachable after a partition.

**Cause.** A host with 128 unfinished handshakes was refused, and behind a proxy all clients are one host.

**Fix.** A new connection replaces its host's oldest one that has sent no ClientHello. Replacing the oldest of any kind would let a client that
redials at once end every handshake that takes a long round trip.

**Tests.** `transport.TestIdleConnectionsPreventNoHandshakeOfTheSameHost`.
