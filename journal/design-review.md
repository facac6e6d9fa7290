# Design review

The speed work had added plumbing quickly. A model that wrote none of it read those changes, and searched the whole tree for
repeated code, unreachable functions (`golang.org/x/tools/cmd/deadcode`) and tests without an assertion. Timings are three
alternating runs on a shared machine.

## Replaced by a library

| Was | Is | Cost |
|---|---|---|
| The generator read `/proc/meminfo` and two fixed cgroup paths, which miss a nested cgroup | `automemlimit` | Its heap is bounded by a quarter of the total memory, not of the available memory. |
| A second pass over a JSON document to find repeated fields | `sigs.k8s.io/json` | Field names are case-sensitive, as they already were in REST and receipts. A repeated field is named by its path, not its line. |
| A gRPC buffer pool that did not clear its buffers | gRPC's pool, with a tier for each power of two | A message of 69 KB takes 3.2 to 4.0 µs instead of 1.3 to 1.5: 7 ns for each put, or 0.003 cores at 440,000/s. |

`github.com/go-json-experiment/json` would have kept case-insensitive names, but its README tells public modules not to depend on it.

## Kept

- **The SHA-256 lanes and the prefetch instructions.** No library offers them in a usable form; see `apply-cost.md`. The arm64
  prefetch had never run. The tests of `internal/state`, `internal/multisha`, `internal/chain` and `internal/replica` pass with
  `GOARCH=arm64 go test -exec qemu-aarch64`. Its gain on real arm64 hardware is not measured.
- **The check of Pebble's manifest** parses the log format itself, because Pebble's reader cannot continue after an invalid chunk.
- **`state.Options.DisableBackgroundWork`.** Pebble's compactions write files from their own goroutines, so a seed or a count of file
  operations would not replay, and a copy under verification would change. A node never sets it for its live store, because each
  flush would add tables that every later read must search.
