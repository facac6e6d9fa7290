# Transport between nodes and companies

## Problem

A commit sends one message to and from each follower, and a slot sends several between every pair of companies. At the consortium's own load most messages are small and travel alone, so the cost for each message decides the CPU use. The link between companies must also find a new leader within a failover, and a deposed leader must not displace its successor.

## Who writes to the socket

The first design had a queue and a writer goroutine for each peer, so that no send blocks. The alternative encrypts on the sender's goroutine and tries one non-blocking `write`. It hands over to the writer only for a message above 32 KiB, a full socket or an existing backlog.

`go test -bench RoundTrip -cpu 2,4 ./internal/transport`: a 2 KiB message and its echo over loopback TLS, both ends in one process. The variants ran alternately, three times each, on a shared 32-core virtual machine.

| Variant | GOMAXPROCS | Round trip, µs | CPU of both ends, µs |
|---|---|---|---|
| writer goroutine | 2 | 82, 80, 91 | 121, 116, 129 |
| inline | 2 | 64, 66, 69 | 94, 95, 100 |
| writer goroutine | 4 | 78, 77, 86 | 111, 111, 127 |
| inline | 4 | 63, 70, 64 | 91, 102, 94 |

Inline writes save about a fifth of both. The cost is that small messages sent back to back are no longer merged into one system call, and a leader writes to its followers in turn. The callers already batch for each peer, so inline was chosen.

`crypto/tls` makes one system call for each 16 KiB record, so a buffer beneath it collects up to 128 KiB of ciphertext. Its gain was not measured alone. It is also what makes the inline write possible: `tls.Conn.Write` cannot be resumed after a partial write, but a write into memory never is partial.

## Finding another company's leader

| Option | Why not |
|---|---|
| Connect to any node, which relays to its leader | An extra hop on every vote, and followers would hold other companies' traffic. |
| Ask a node who leads, then dial that node | After a failover the asker must poll, and a silent old leader keeps the connection looking alive. |
| **A new leader dials every node of every company** | Chosen. |

A node that does not lead ends the TLS handshake before any public-key operation, so the 40 dials of a 9 x 5 consortium cost 8 handshakes. The hello carries the leadership term, and a lower term never replaces a live higher one. It is accepted when there is no live connection, because terms start again after a restore from backup.

## A failure: both ends dial at once

Both ends must dial, since either may be the one that knows the other's address. When both succeed, each keeps the connection that the lower name dialed. The first cluster run logged a disconnect between healthy nodes: one end closed the duplicate before the other had registered the survivor. A disconnect starts an election or a complaint, so a duplicate then stayed open for 200 ms. An end that stalled for longer still saw a disconnect, and the test was weakened to assert only in fast rounds. The duplicate now stays open for the handshake timeout, by which the peer either has the survivor or never will. The test runs on a virtual clock with stalls of up to 500 ms at every step, and asserts in every round.

## A full queue

The agent resends only on a new connection. A message dropped from a connection that stays open would never be resent, so a full link queue closes the connection. So does the end of an injected fault that dropped messages. The mesh only drops, because the company log retries by itself and treats a closed connection as a failed leader.

## One handshake for identity and versions

A certificate says only which company a node belongs to. A node of another consortium or generation, or with another company secret, was trusted. The hello now carries all of these, and version ranges.

| Question | Options | Choice |
|---|---|---|
| How to show the secret | Its fingerprint alone; a MAC of the TLS session | Both. The fingerprint gives a clear message, but it is stored on every disk and so proves nothing. |
| How to tell 0.1.0 why it is refused | A hello of another version, which it logs only at debug level | It is recognized by its ALPN name and shown a certificate whose name is the message, which it logs as a warning. |
| Which of two processes with one name stays | The first to connect; the earlier wall time; the longer uptime | Uptime. With the first rule peers can disagree, and with the second a wrong clock evicts the real node. A ping tells a duplicate from a restart. |
| What a removal revokes | The name, until it is added again; certificates issued before the removal | Certificates. A revoked name would be valid again for the old files, and a node that missed the addition could refuse its own leader for good. |
| Whether a restored company gets the link | The higher generation; whoever is connected | Whoever alone holds the approved signing key, and otherwise the lower generation. A test of a backup has the higher generation, and it connects first during any failover. |
