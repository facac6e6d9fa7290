# The CPU cost of one apply

## Problem

At 300,000 writes a second, apply was 55% of a follower's CPU: 1.9 µs a handoff and 1.8 µs a put, before chain writes and flushes.
`BenchmarkPut` and `BenchmarkHandoff` in `internal/replica` reproduce those figures by evicting the CPU caches before each log entry.

## Hashing

No Go library hashes several messages of RFC 6962's lengths at once: `gohashtree` takes exactly 64 bytes, and a node has 65; `sha256-simd` exposes its
AVX-512 code only through a goroutine and channels. `internal/multisha` is therefore our own 16-lane assembly, tested against `crypto/sha256` at every length.
A node takes 48 ns instead of 172, and a leaf of 280 bytes 97 instead of 295.
