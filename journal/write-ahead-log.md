# The write-ahead log

## Problem

The log's sync is the only one on a write's path, and 45 nodes share one disk that completes about 30,000 syncs a second.
The log must also serve reads by index, overwrite a suffix, and tell a torn write from damage. No Go library does all of
that: etcd's has no read by index, and the others check nothing on reads or have no checksums.

All figures are from a 32-core virtual machine (ext4 on virtio, write-back cache, no FUA) that was running other work.

## How to write

45 writers, 4 KiB each, one run of 1.5 s:

| Method | Syncs/s | p50 | p99 | CPU a sync |
|---|---|---|---|---|
| write + `fdatasync`, overwriting | 19,300 | 2.05 ms | 6.1 ms | 220 µs |
| `O_DIRECT` + `fdatasync`, overwriting | 22,700 | 1.72 ms | 5.6 ms | 181 µs |
| **`O_DIRECT` + `O_DSYNC`, overwriting** | 29,800 | 1.38 ms | 2.9 ms | 104 µs |
| write + `fdatasync`, growing | 17,000 | 2.39 ms | 6.0 ms | 180 µs |
| `O_DIRECT` + `fdatasync`, growing | 12,100 | 3.44 ms | 10.0 ms | 260 µs |

In the finished log (`BenchmarkSync`, recycled files, 2 ms pauses, load average over 70) the gap is smaller: 141, 156 and
166 µs against 177, 230 and 232 µs, for entries of 2, 12 and 48 KiB.

Pebble's `vfs.FS` takes no open flags, and `fcntl` cannot set `O_DSYNC`. The log reopens its descriptor through
`/proc/self/fd` and replaces it with `dup3`, so fault-injecting wrappers still see every write.

## New files

Direct writes that extend a file are the slowest row above, and a new node has nothing to recycle until its first trim.
Zeroing whole segments ahead would write every byte twice, which the disk cannot afford at full load. Instead a small frame
that reaches the end of the file carries zeros with it. Two alternating runs, 2 KiB entries:

| Zero fill | CPU a sync | p50 | p99 |
|---|---|---|---|
| none | 205, 214 µs | 1.80, 1.89 ms | 2.9, 3.3 ms |
| **256 KiB** | 144, 157 µs | 0.97, 1.12 ms | 2.8, 3.5 ms |
| 1 MiB | 159, 150 µs | 1.00, 0.76 ms | 4.9, 6.2 ms |

The size then became random for each log, from 192 to 320 KiB, so that replicas do not extend their files for the same entry.
That change was not measured alone.

## Format

- **One frame for each sync.** Entries, hard state and trim point are atomic together, and the caller needs no ordering rules.
- **Frames never share a block.** Padding costs disk space at low load. In return a torn write cannot harm a synced frame.
- **A later header proves damage.** Frame n+1 is written only after frame n is durable. Headers carry a random log id, so a
  client's value cannot imitate one.
- **Names carry no order.** Recycling is an overwrite at offset 0, with no rename and no directory sync. The newest frame names
  the oldest live segment, so a half-overwritten free file is never read.
- **The first design let `Sync` pick up changes at any moment.** The company log changes entries and hard state in two calls and
  syncs on another goroutine, so `PrepareSync` was added to fix a frame's contents.

## Asynchronous I/O did not pay

With one writer in each of 45 processes, a blocking write cost about 195 µs of CPU and 10 context switches. The Go runtime's
monitor thread polls while a goroutine is in a system call. Submitting through Linux AIO and parking on an eventfd cost 58-93 µs
and one switch. Handing off the processor early (`entersyscallblock`) saved only 30 µs.

It was built (commit "Submit log writes through asynchronous I/O") and run on 9 x 5 nodes at 44,000 writes a second, alternating:

| | Node CPU, blocking | Node CPU, AIO |
|---|---|---|
| Replication to all followers | 14.9, 16.1, 16.2 cores | 14.7, 15.6, 15.5 cores |
| Replication to a quorum first | 15.3, 13.4, 12.7 cores | 15.4, 12.0, 13.5 cores |

Kernel worker threads, which issue the cache flush for AIO, used 2-7 s more CPU in each run of about 15 s. That cancels the gain, and
latency differed by less than the noise. A likely reason is that a real node's other work keeps the monitor thread awake anyway.
The next commit removed it.

## The resulting sizes

| Property | Value |
|---|---|
| Segment size | 16 MiB. Trimmed segments are overwritten in place, so file names carry no order. |
| Trimmed segments kept for reuse | Up to 512 MiB |
| Writes on Linux | `O_DIRECT` and `O_DSYNC`; a write and `fdatasync` where the file system has no direct I/O |
| Memory | 48 bytes for each entry in the log, and a cache of the newest entries |

`go test ./internal/storage/wal -run '^$' -bench Sync -benchtime 400x` times the syncs on your disk.
