# One budget for background work

## The problem

Each kind of background work had its own limit, and none of them knew about commits:

| Work | Limit before |
|---|---|
| Each of up to four merges | A quarter of a processor, and more with a backlog |
| A flush | A quarter of a processor, rising to all of one in 3 s |
| Filter rebuilds, uploads, base backups, TLS handshakes | None |
| The scrubber and the check before a removal | 64 MiB/s |
| Catch-up | 320 MiB/s |

Together they could take over two processors and the whole disk of a node with four cores, and an idle node left both unused.

## The design

`platform/background` has one share for a node, in busy seconds for each second. Work is charged by its elapsed time, which includes waits for the disk.
Transfers are charged by their bytes, at 2 ms for each MiB, because their elapsed time includes waits for the network.

One signal controls the share: the time from the start of a log frame's write to its replies. It contains the queue of the disk and the wait for a processor,
so no detector for each cause is needed. The share halves after 50 ms with late commits, and rises by its maximum in 5 s otherwise.

- **Late is relative** to the commit time without background work. With a fixed threshold, a disk that always takes 10 ms would keep the share at its least for good.
- **The share restarts at 0.25** after a pause in the work. A share that rose while unused would let the next flush start at full speed, 50 ms before the first feedback.
- **Each job has a least share,** which rises with its backlog. Without that, a loaded node would collect runs and unflushed rows until writes stall.
- **Handshakes are charged at the client's first message,** not at the accept. A connection that sends nothing then costs no turn.

Rejected without a run: `nice` and `ionice` on dedicated threads. Goroutines share locks and the garbage collector with the commit path, and
buffered writes are submitted by the kernel's own threads.

## Measurements

`cefcc82e` against `7d9f15f7`, alternately three times on a quiet 32-core machine.

| Case | Before | After |
|---|---|---|
| `BenchmarkReconnectStorm`: 9,000 new REST clients, three nodes on three cores. An established client's median and p99, ms | 567-830, 946-1,852 | 17-25, 60-128 |
| The same: new clients whose put failed; duration of the storm | 451-1,526; 2.2-2.7 s | 0; 2.7-3.2 s |
| Aged mix, 4 x 3 nodes at 100,000 writes a second for 30 s, over 6 million records and 500,000 containers, with a quota of 30,000 and links of 1,000 Mbit/s. Private p99, ms | 11.6-12.4 | 11.8-12.2 |
| The same: p99.9, and the slowest write | 15-17, 26-38 | 15-16, 19-24 |

The storm misses the target of 20%. Three nodes share the three cores there, and each admits at least 800 connections a second; the wait was not analyzed further.

The aged run shows only that the budget costs nothing and keeps up: with idle cores and a fast disk, merges had hardly delayed a commit. Its gain for merges and uploads
on a small machine with a slow disk is shown by the model in `budget_test.go`, and is not measured.
