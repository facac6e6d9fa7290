# The client API and the SDK's batching

## Problem

At 440,000 writes a second, a transaction has about 6 µs for each apply, and a unary gRPC call costs 26 to 81 µs. The mix
also has 40,000 custody reads a second. At 44,000 a second the aim is low latency with few messages, and a caller that
is alone must not wait for a batch to fill.

All figures come from a 32-core machine that other builds and tests kept at a load average of 50 to 90. They compare the
options with each other; an idle machine has not been measured.

## One stream

Submits and point reads share frames on one stream (`Multiplex`). An automatic batch is one request under one id, so
deduplication costs one row for each batch. The node answers with whatever has accumulated, and converts outcomes on the
stream's goroutine, not on the apply goroutine.

Merging callers has a price: one invalid transaction refuses the whole request. Validating in the SDK would encode
everything twice and tie the SDK to the contracts' versions. So a refusal lists the invalid indexes, and the SDK sends
the others again under a new id.

## Codec

`go test -bench . ./api/nerova/v1` encodes and decodes 50 puts of 200 bytes and their results. Three alternating runs:

| Codec | ns a transaction | Allocations a request |
|---|---|---|
| stock | 2,136; 2,057; 1,965 | 370 |
| **vtprotobuf, strings aliasing one copy of the message** | 1,108; 1,128; 966 | 220 |

The generated decoder does not check UTF-8, so the contracts' own checks matter, and text from other companies is
sanitised before it is put in a response.

## When to send

One client, one company of a 4 x 1 cluster, ten puts to one custody write and one read, 4 s a run, three alternating
runs. Node CPU is the whole node's, in seconds.

| Rule while calls are in flight | 50,000/s: client µs a write | node CPU | private p50, ms | 5,000/s: node CPU | private p50, ms |
|---|---|---|---|---|---|
| send at once | 9.4, 9.1, 11.9 | 4.4, 4.3, 5.4 | 5.3, 5.3, 3.6 | 3.4, 3.0, 3.8 | 2.7, 3.0, 2.9 |
| every 1 ms | 7.6, 7.2, 9.6 | 4.0, 3.9, 4.9 | 4.3, 4.4, 3.8 | 3.2, 3.4, 3.9 | 3.7, 4.3, 3.7 |
| **every 1 to 4 ms, by commit latency** | 7.9, 8.3, 8.8 | 4.0, 4.2, 4.4 | 4.4, 4.1, 3.8 | 3.0, 3.5, 3.9 | 3.5, 4.3, 3.6 |
| every 4 ms | 6.6, 7.0, 8.1 | 3.7, 3.6, 4.1 | 6.4, 6.3, 5.6 | 2.3, 3.1, 3.1 | 5.0, 5.2, 5.5 |

- The 1 ms interval saves about 9% of node CPU and 20% of client CPU at 50,000/s.
- At 5,000/s it saved nothing measurable and cost about 1 ms of median latency. The guess that it would matter most at
  low rates was wrong for this generator, whose own sleeps already group arrivals into bursts.
- The adaptive interval made no measurable difference, as commits took under 4 ms and it hardly engaged. It stays because
  the last row shows what it gains once commits take 16 ms: about 10% of node CPU. That case has not been run.
- A window of requests in flight was rejected on paper: stalled shared requests would fill it for the length of an outage.

In a profile at 50,000/s, the node's API code and gRPC took about 5 µs a write, and the SDK with gRPC about 4 µs, against a
goal of 2 to 3 µs together. About two fifths of that is gRPC's transport, which is paid for each frame. No other function
stood out.

## Sending when a commit is acknowledged

The interval cost every write half its length, at a random phase to the leader's log entries. Six rules ran in turn on
one 9 x 5 cluster at 44,000/s, twice for 2 s each, at a load average of 100. Reads need no commit, so their median shows the
wait in the client.

| Rule | Private p50, ms | Read p50, ms | Generator cores |
|---|---|---|---|
| every 1 to 4 ms, a quarter of the commit latency | 6.3, 6.3 | 1.7, 1.6 | 0.81, 0.73 |
| the same as a token bucket of two frames | 6.0, 5.8 | 1.5, 1.4 | 0.84, 0.79 |
| the same, or on a private result after half the interval | 5.7, 5.7 | 1.5, 1.4 | 0.80, 0.79 |
| only on a private result, or after 4 ms | 6.8, 6.3 | 2.5, 2.4 | 0.70, 0.64 |
| **on a private result, or after half the commit latency** | 6.0, 5.2 | 1.9, 1.7 | 0.78, 0.72 |
| every 0.1 to 0.4 ms | 5.7, 5.5 | 1.0, 1.0 | 0.88, 0.93 |

The chosen rule matches sending almost at once, for the generator CPU of the first row. The committed form also keeps half
a `BatchInterval` between frames. The gain is small: on 4 x 3 nodes the private median was 3.1, 3.2, 3.2 and 4.0 ms
against 3.1 to 3.5 ms, and in eight alternating pairs beside other disk load no difference showed. Clocking by results alone was the
first guess and the worst rule: a write waits one commit for its frame, and the frame just misses the next entry.

No rule moves a node's CPU much. On 9 x 1 nodes, intervals of 0.1, 1, 2 and 4 ms gave 9.5, 9.2, 8.9 and 8.2 cores, and private
medians of 2.0, 2.4, 2.9 and 4.0 ms.

## Allocations for each put

- The SDK encodes a transaction when it is queued, into the batch's buffer, which travels as unknown fields of the
  `SubmitRequest` and is reused. Before, the sender walked every message three times on another core.
- gRPC's buffer pool has no size between 32 KiB and 1 MiB, and clears the whole buffer, so each frame at a high rate cleared
  a mebibyte. The codec has a pool with a size for each power of two. Neither change was measured alone; `workload-generator.md` has their sum.
- The node decodes a frame's transactions one at a time into one message. `BenchmarkPutFrame`, 400 puts on busy cores:
  549, 695 and 419 µs with 1,222 allocations before; 179, 194 and 146 µs with 24 after.
- Not built: one system call for several TLS records (at most 0.2 cores at 440,000/s by the profile), and a protocol
  without gRPC's two extra goroutines in each direction.

## Failover

- gRPC's keepalive cannot fire faster than every 10 s, so the stream has its own ping. The monitor counts ticks instead of
  comparing times, so a paused client does not blame the node, and it runs only while an operation is unfinished.
- A silent node is left only once another has answered. The timeout doubles after each such move with no completed call;
  otherwise a large frame on a slow link would be restarted for ever.
- The first draft dialed in rounds, where one silent node held up the next round for the whole handshake timeout. Each
  node is now dialed by its own loop.
- Every frame carries the newest position that the client has seen. The service's published progress can trail a state
  read, so a reply's position comes from the query itself.

## JSON

`google.protobuf.Value` turns numbers into doubles, and `bytes` is base64, so neither returns a booking as it was sent.
Rewriting protojson's input and output would parse each body twice. `internal/apijson` walks the descriptors once, and a
small tool corrects the generated OpenAPI file to match.

grpc-gateway ignores unknown query parameters, so a misspelled `linearizable` would weaken a read silently; they are now
refused. `http.ServeMux` redirects a path that contains `//` or `..`, so record keys bypass it. Two more workarounds, for
double unescaping and for curl's form-typed bodies, were written from memory of older versions. The tests pass without
them, so they are gone.

## Authentication

The first version used interceptors. A unary interceptor runs after the request is decoded, so a caller with no credential
could make a node buffer and decode 17 MiB. The check is now a tap handle, which runs on the headers.
