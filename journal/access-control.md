# Expiring credentials and the access log

Tokens never expired, and reading every booking left no trace, even at the level `debug`.

## Where an issuer is configured

| Option | Result |
|---|---|
| A section of `node.toml` | Each change of a group restarts every node, and open streams of a removed group end only then. |
| An `[[issuers]]` table in the tokens file | Reloaded, but it needs its own list and revoke commands, and its own rule for a half-written file. |
| **One `[[tokens]]` entry for each group** | Chosen. All three apply unchanged. The required fields come last, so a truncated entry cannot lose its scope and stay valid. |

## The library

`go-oidc` was the first guess. Its key set fetches inside the verification, and gRPC authenticates in a tap handle, which must not block.
It also refetches only for a token that its keys do not verify, so a key that the issuer has withdrawn stays valid. We use `go-jose`, on which it
is built, and fetch the two documents ourselves.

A rate limit on fetches first suggested refusing an unknown key if a fetch had just happened. A forged token could then get a true, newly rotated one
refused for good. A token is now refused only after a fetch that started after the node first saw it. Until then the answer is `UNAVAILABLE`.

## Several groups

The union of two scopes' lists allows too much: `read_records` on `booking/` and `put` on `gate/` would allow a put on `booking/`. Keeping a list of
scopes is exact, but every check would need the operation, the key and the level at once. We pick one grant for the call's level, and merge only where
the union is exact. A property test shows that the result allows nothing that no single group allows.

## The log

Formatting a line on the apply goroutine, which finishes writes, would let a slow disk stall the company. Entries are queued instead, and a timer
formats them with `slog`. That costs 1.1 µs an entry with its write (`BenchmarkAddEntries`, busy machine), which is 0.05 cores at 48,000 a second, so
no faster encoder was tried.

The node's own log promises to hold no record key. Refusals therefore appear there without their resource.

The join service and the continuous backup wrote no line. Logging each of their requests as administrative would let one company write 512 lines a
second into the node's log, and the uploader one. Such entries are *recurring*: the file has each, and the node's log one a minute for each
subject, operation and outcome. A base backup's upload and deletion are always logged.

With the full log on all 45 nodes at 44,000 writes a second, one run of `551192a` took 13.7 cores, with a p99 of 9.9 / 47 ms. Three runs without it took 13.6 to 14.2.
A line had 246 bytes on average.

Profiles of all nodes of 3 x 3 at 15,000 writes a second attribute 2.2% to the full log, or 2.7 µs a line. That is 0.13 cores at 48,000 lines a second.
