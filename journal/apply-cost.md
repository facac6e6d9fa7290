# The CPU cost of one apply

## Problem

At 300,000 writes a second, apply was 55% of a follower's CPU: 1.9 µs a handoff and 1.9 µs a put, before chain writes and flushes.
The goal was to halve the total. **It fell by a quarter to a third.** What remains is spread over many functions.

`BenchmarkPut` and `BenchmarkHandoff` in `internal/replica` give about the same figures, because they evict the CPU caches before each log
entry. The machine was shared, with a load average of 35 to 85 on 32 cores, and one binary's time varied by 50% between runs. Binaries that ran at the
same time on *one* core agreed within about 1% on the apply goroutine, so the table and the rejected attempts were measured that way. The cores are
crowded then, and all times are high.

## Each step

CPU nanoseconds for each transaction, on the apply goroutine + in the background. Three runs; each row includes those above it.

| | Handoff | Put |
|---|---|---|
| Before | 1,666 + 920, 1,832 + 965, 2,179 + 1,243 | 1,430 + 1,023, 1,666 + 1,431, 1,855 + 1,381 |
| Hashing 16 at a time | 1,426 + 951, 1,579 + 1,001, 1,873 + 1,230 | 1,175 + 992, 1,392 + 1,373, 1,576 + 1,348 |
| Prefetching, cache layout and decoder | 1,230 + 844, 1,373 + 990, 1,559 + 1,241 | 940 + 958, 1,098 + 1,350, 1,232 + 1,313 |
| Flush interval and merge, with `precompressed-blocks.md` and the salt's hash of its entry | 1,211 + 735, 1,344 + 835, 1,534 + 1,007 | 1,160 + 607, 1,307 + 728, 1,565 + 921 |
| Change of the sum | -22 to -26% | -23 to -34% |

In profiles of 9 x 5 nodes, at 300,000/s before and 440,000/s after, a follower's handoff went from 1.9 to 1.25 µs on the apply goroutine.
Its put went from 1.9 to 1.7 µs there, which now includes Zstandard, and from 0.75 to 0.15 µs in the chain's writer.

**Hashing.** No Go library that we know hashes several messages of RFC 6962's lengths at once: `gohashtree` takes exactly 64 bytes, and a node has
65; `sha256-simd` exposes its AVX-512 code only through a goroutine and channels. `internal/multisha` is therefore our own assembly, tested against
`crypto/sha256` at every length. A node takes 48 ns instead of 172, and a leaf of 280 bytes 97 instead of 295. A chain hashes its tail only when a
hash is needed, one level of the tree at a time. A processor without AVX-512 gains nothing.

**Prefetching.** The first attempt issued one prefetch instruction for each transaction, 16 transactions ahead, and that instruction took as many samples as the
loads that it replaced. The likely cause is the page walk, which is slow in a nested virtual machine. Groups of 16 cut its samples by a factor of two to four.

These were measured only together with it: a row keeps spare bytes, since holder names differ in length and such a row was appended at most handoffs; referenced
bits are set only once the cache is three quarters full; a key above every stored one of its keyspace, such as a new request id, skips Pebble; the decoder advances an offset.

**Flushes.** A tournament tree of offset-value codes replaced the heap, and took 11% off a flush. Flushing after 3 million entries instead of 1.5 was tried first.
Two whole companies that were killed at 440,000/s then took 5.5 s to serve again, so the interval is 2 million. That restart was not measured again.

## Tried without a gain

| Attempt | Result |
|---|---|
| Clearing a chain's new tail buffer, to bring it into the cache | under 1% |
| No copies of `Outcome`, and a path for one-byte varints | under 1% |
| A length in each request record, to skip one pass over its transactions | 1 to 2% slower, although the profile gave that pass 4% |
| Profile-guided optimization | 3% of a handoff, for a build of a minute |

Omitting the agreement's lookup altogether saves 11% of a handoff, as its 72 rows leave the CPU cache between slots. One row for each giver might get half of that. It was not built.

## A restart empties the cache

Each container's first handoff after a restart read Pebble. A replica now preloads the shared state in key order when it opens. With a million containers,
that takes 0.6 s, and the next 900,000 handoffs take 1.4 µs each instead of 5.5 (`BenchmarkHandoffAfterRestart`, one run each).

On 9 x 3 nodes on one shared machine, one company was stopped for 3.6 million handoffs over a million containers. It restarted with two sources in
`false-history` mode, and with no load on the others.

| Weaving limit | Its own private writes | Entries a second | Its private p50 / p99 |
|---|---|---|---|
| 8,192 | none | 501,000 | |
| **8,192** | 1,200/s, from 15 paced REST connections | 518,000 | 9 / 25 ms |
| 16,384 | the same | 583,000 | 14 / 34 ms |

The rates start with the first sample, 0.6 to 1.4 s after the processes. In both runs with writes the slowest one took 0.6 s.
The earlier 200,000 a second (`scale.md`) is from separate machines, so it is no direct comparison.
