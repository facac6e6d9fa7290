# Log output, nameservers and proxies

Three ordinary faults of a deployment stopped nodes or calls. None is on the write path, so each has the simplest fix that covers its whole kind. Nothing here was timed.

## Log output

A node wrote each line to standard error from the goroutine that logged it, some of which commit. A full pipe blocked them, and a closed one ended the process with SIGPIPE.

| Option | Result |
|---|---|
| Make the descriptor non-blocking | Rejected: the flag is shared with the parent, does nothing for a file on a hung disk, and leaves partial lines. |
| Wait briefly for each line, so that a crash loses none | Rejected: a blocked output would delay every line by that time. |
| **A bounded queue with its own goroutine** | Built, for nodes and sinks. A kill can lose the last lines. An exit waits up to 2 s for them. |

## Nameservers

The resolver waits 5 s for a nameserver that is down. The timeouts around outgoing connections were 5 s for a peer's handshake, 3 s for a catch-up, the founders' survey and `status`,
5 s for a join, a recovery's configuration and an issuer's keys, and 10 s in the SDK. Those of S3 and webhooks are 30 s, and PostgreSQL's and Python's exclude the lookup.

| Option | Result |
|---|---|
| Raise each timeout | Rejected: search domains multiply the 5 s, and each later timeout would have to know that. |
| Start the timeout after the lookup | Rejected: the callers' own deadlines cover it too, and every redial would still take 5 s. |
| **A lookup that outlasts its caller, and the previous answer after 250 ms** | Built. The first attempt can fail, and says why. A denial of the name drops the answer. |

A command that makes one attempt resolves the names before its timeout starts. The SDK keeps gRPC's own dialer behind a proxy, since another one would bypass it.

## Proxies

Every proxy passes TCP through, so any byte keeps a connection open. The fix is therefore in each transport instead of each call.

| Connection | Keepalive |
|---|---|
| gRPC, HTTP/2 | A ping after 15 s. Its timeout rose from 20 to 65 s, so that a ping behind a large response on a slow link has as long as before. |
| A stream between nodes | Streams now have frames, and the acceptor sends an empty one. TLS cannot: Go sends no empty record. |
| HTTP/1.1 | `100 Continue`, only on request. From memory, Python's `http.client` takes 102 for the final response, and Node's `fetch` fails on an unexpected 100. |

A keepalive that is written after the caller's write deadline has passed breaks a TLS connection for good. The socket therefore has that deadline only during the caller's own write.
