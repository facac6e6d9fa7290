# Capacity and latency on one machine

All runs are 9 x 5 nodes on one 32-core virtual machine (AMD EPYC, nested virtualization, one virtio disk). Unless a
line says otherwise, an experiment is a single run of 8 to 10 s with 100,000 containers, so a difference under about 20%
means nothing. The host was shared: the time that the virtual CPUs waited for it ranged from 1 to 630 s in a 40 s
run, and moved latency by a factor of two or more. `docs/performance.md` has the long runs.

## The roofline

| | Private write | Handoff (`pbft`) |
|---|---|---|
| Local commits in a row | 1 | 6: outbox, proposal, prepare, commit, weave, certificate |
| Syncs for each log entry | 3 at once, 2 bundled | the same, in each of 9 companies |
| Messages | 4 for each log entry | 3 x 72 + 8 for each slot, and 1 for each batch |
| Signature checks | none | about 18 for each slot in each company |
| Applies | 5 | 45 |
| Bytes written | payload x 5 in the log and x 5 in the chain, compressed | about 80 x 45 x 2 |

Everything but the last two rows is paid for each log entry or slot, whatever it holds. The first estimate put a local
commit at 0.45 ms of CPU and 0.7 ms of latency, which gave 6.5 cores and a 14 ms handoff at 44,000/s. **That was wrong
by a factor of two to three.** The sign was a run at 4,400/s, a tenth of the load, which took 9.3 to 10.6 cores against
11 for the full load. Its profile had 52% of the samples in system calls, and its two top symbols, 18% and 11%, were
where the kernel wakes a thread and switches to it. Signatures were 6% and apply 8%. On this machine the unit of cost is
the wake-up, and a commit needs about a dozen. Moving the data to a memory file system left p99 at 7 to 10 ms private
and 36 to 42 ms a handoff, so the disk is not the main limit either.

T2 asks for more commits a second and T3 for fewer. No setting below met either, and none can meet both here.

## Pacing

The first version paced requests at 1.5 ms, and let the agent's records through at once. It saturated the disk's queue.

| Log entry interval, block interval | Private p50 / p99, ms | Handoff p50 / p99, ms | Cores | Disk requests a second |
|---|---|---|---|---|
| 1.5 ms, agent unpaced; 5 to 15 ms | 12.7 / 30.0 | 87 / 120 | 16.9 | 34,000 |
| the same, one entry in flight | 8.8 / 20.0 | 62 / 87 | 17.3 | 39,000 |
| 2 ms for all records | 6.6 / 15.6 | 47 / 65 | 18.0 | 47,000 |
| 3 ms; 8 ms | 6.0 / 13.5 | 43 / 59 | 17.5 | 39,000 |
| 4 ms; 12 ms | 7.4 / 16.9 | 52 / 77 | 15.9 | 29,000 |
| 6 ms; 25 ms | 7.1 / 12.5 | 61 / 82 | 13.0 | 21,000 |

Waiting longer made it faster, because the commits that remain do not queue behind each other. At 330,000/s the last
row kept up and the first did not. No fixed interval suits both an idle node on its own disk and this machine at its
peak, so the entry interval is now 1.5 times the measured commit latency, between 1 and 6 ms, a batch takes three such
intervals, and a block follows the peak commit latency, between 5 and 25 ms. At 200 writes a second that gives a p50 of
2.1 ms private and 12.5 ms a handoff. A factor of 2.5, or upper bounds of 9 and 40 ms, made no clear difference.

## Each change alone

| Change | Measured | Kept |
|---|---|---|
| Appends at once only to a quorum (`quorum-replication.md`) | about 1.3 cores of 15.5 at 44,000/s | yes |
| Timer slack of 500 µs, against the Go monitor thread's 70 µs polling | 16.3 to 14.8 cores at 44,000/s | yes, at 300 µs |
| Huge pages under the heap | nothing at 44,000/s; 355,000 to 416,000/s when overloaded, in a noisy pair | yes |
| Raw system calls on sockets | 16.3 to 16.3 cores | no |
| `GOMAXPROCS=2` instead of 4 | 0 to 0.8 cores less, and a worse p99 at the peak | no |
| `GOMAXPROCS=1` | private p99 24.6 against 12.1 ms | no |
| `GOGC=300` | no gain at 440,000/s, and twice the memory | no; a 64 MiB ballast instead, not measured alone |
| One scheduler group for all nodes instead of a session each | p99 28 and 41 ms against 30 and 46 ms | no |
| Zstandard for log entries | half the log's bytes, but p50 81 against 31 ms at 330,000/s | no |
| S2 for log entries of 12 KiB or more | 620 against 960 MB/s to the disk, at the same CPU and p99 | yes |
| S2 for a fast-growing private chain (`chain-format.md`) | about 2 cores of 22 at 440,000/s | yes |
| Chain compression off the apply goroutine | took 19% of all samples off that goroutine; no run isolates it | yes |
| Reads and log compression off the stream's receiver | p99 at 440,000/s fell from 1,458 to 216 ms, with other jobs running | yes |

Two wrong guesses cost the most time. The first was that the largest company's leader was short of CPU: it used one
core. Its backlog was in front of the node, where the stream's only receiver waited for the apply lock once for each
read. The second was to compress log entries with Zstandard on the goroutine that had just been told to apply.

## Short runs overstate capacity

After these changes, 10 s runs held 440,000/s within the limits (worst p99 30 to 54 ms private, 115 to 173 ms a
handoff). Six runs of 60 s did not: four committed the whole rate, but in each the latency rose after 27 to 40 s and
stayed high for 6 to 40 s. Node CPU *fell* during the worst ones, which points at the disk: by then 17 GB have been
written at 600 MB/s, and the machine is rated for 580 MB/s to new files. A second machine with the disk's counters
sampled showed no such stall, and there the CPUs were the limit, so the cause is not proved.

What was left to try, in the order of its share of the profile at 350,000/s: apply (34%, of which hashing 6%), chain
compression (8% with S2), allocation and collection (9%), and the five copies of each private value that go to the log
and then again to the chain. Storing a compressed log entry as the chain's block would remove the second copy.

## The figure depends on the host

On commit `4d6f262`, with under 16 s of waiting for the host in each run, 300,000/s met the limits healthy and 320,000/s with
two liars. A repeat on `3abc1a1` met them at 300,000/s in its one quiet run, with a slow and a censoring company, and missed
them in the three runs that waited 110 to 254 s, two of them healthy. Waiting explains that order, but those runs cannot rule
out a cost from the read and watch changes between the two commits (`width.md`). Alternating runs on a quiet host would.

## From 300,000 to 440,000 a second

`precompressed-blocks.md`, `apply-cost.md`, `handoff-path.md` and `client-api.md` give the changes to compression, apply,
global ordering and the SDK, each with its own gain. The rest is here. Runs are 9 s unless stated; a triple is private p50 /
p99 / worst-window p99 in ms.

**Threads waited while CPUs idled.** At 400,000/s ten cores were idle, yet 25 to 32 node threads were runnable and waiting on
average (`/proc/PID/task/*/schedstat`). This kernel packs woken threads onto few virtual CPUs, and a commit has a dozen wake-ups.

| Change alone | Before | After | Kept |
|---|---|---|---|
| Each node confined to 8 CPUs, at 460,000/s | 21 / 99 / 129 (busy host), 17 / 45 / 56 | 14 / 35 / 40 | yes, at twice the threads |
| To 4 CPUs; to 2 CPUs with 2 threads, at 480,000/s | 14 / 28 / 33 with 8 | 14 / 35 / 43; 15 / 44 / 63 | no |
| No zero fill of the log for large frames, at 460,000/s | 528 MB/s, 17 / 45 / 56 | 451 MB/s, 16 / 37 / 41 | yes, by the mean frame size |
| Timer slack of 1 ms instead of 300 µs, at 44,000/s | 12.6 cores | 11.4 cores, the same p99 | yes, for local clusters |
| 3 threads instead of 4 | 18.6 cores at 440,000/s; 12.3 at 44,000/s | 17.8; 11.6 to 11.9 | yes |
| Scheduler slices of 0.3 or 1 ms | | no consistent difference | no |
| A log segment zeroed whole in advance, at 44,000/s | 5.4 / 9.9 / 10.0 | 5.5 / 11.3 / 11.7 | no |
| A follower syncs before it applies, or applies only afterwards | p99 8.4 ms | 8.0 to 8.7 ms | no |
| Bundles every 33 ms and a later overdue timer | 12.6 cores | 12.1 cores, but a backlog drains more slowly | no |

**The stall in each minute was our own.** With a p99 of 25 ms otherwise, 60 s runs still had 280 to 670 ms for a few seconds,
about 45 s in. The guesses were page-cache growth and the host's disk. The disk's counters then showed 1.1 GB *read* in that
second: all 45 nodes checked a sealed segment, unpaced, one minute after their start. The check now has a random phase and reads
64 MiB/s. The next run on a quiet host had 31 ms in its worst window. The eviction of chain pages, built for the wrong guess, was
not compared alone.

**The limits now.** From 500,000/s on, a disk write takes 2 to 10 ms instead of 0.3 ms for several seconds, once 22 to 31 GB have been
written; `dd` alone also slowed after 24 GB. The nodes commit 620,000/s for 60 s, and 687,000/s when overloaded, with 23 cores.
The first run on a new virtual machine had 162 ms in its first windows and 26 to 39 ms afterwards, probably because its host
supplies memory on first use. On a busy host 440,000/s missed the limits in all five runs, and the peers missed at 170,000/s.

**T2 against T3**, at 44,000/s with 2 threads a node:

| Least entry interval; least block interval | Private p99, ms | Handoff p99, ms | Cores |
|---|---|---|---|
| 1 ms; 5 ms (the default) | 8.8, 9.3 | 30, 32 | 10.7, 10.8 |
| a third of the usual wait; 25 ms | 8.8, 9.3 | 50, 53 | 11.0, 11.1 |
| 4 ms; 25 ms | 10.1, 10.3 | 48, 51 | 7.6, 7.7 |
| 6 ms; 25 ms | 12.3 | 60 | 6.8 |

Committing more often does not reach 6 ms, because the commits then wait for each other and for the disk's one queue. Committing less
often reaches T3 in these short runs, at twice the handoff latency. On separate machines 12 cores among 45 nodes cost nothing, so the
default favours latency, and `min_commit_interval` selects the other end. Its two 60 s runs, both on a busy host, took 8.8 cores with 3
threads and 9.8 with 2, so T3 is not shown for a full run even then.

## Repeats before the release

The first three quiet runs at 440,000/s had all met the limits, and the manual said that a quiet host suffices. **More runs showed that it does not.**
Three machines ran 17 more, on a8bdaf5 and 58b4a9f, which differ in one line of the leadership transfer. Of 11 with under 30 s of waiting for the host, 8 met
the limits. Of 6 with 40 to 354 s, one did. `docs/performance.md` lists them.

A slow proposer with a flooding company missed in its first two runs, which suggested a cost of the flood. Three more runs, alternating with healthy ones and with
the disk's counters sampled each second, did not bear that out: 81, 41 and 25 ms with the faults, and 81, 43 and 118 ms without. On the busy host the slow seconds were
mostly those with 1 to 4 stolen cores. On the quiet one they had slower disk writes, 0.4 to 1.4 ms instead of 0.3 ms. The worst of them came 60 to 63 s into two runs,
when the file system discarded 12 to 74 MB a second, and 33 s into one, with 782 MB written. The deletions after the first compactions may be the trigger, but other runs
discarded as much with no stall. Flushes already have a random phase on each node. The cause is not proved, and the run with 590 ms was not sampled.

The peers kept up with 190,000 and 195,000/s in these runs, unlike in the earlier ones, and met the limits only once, at 150,000/s.

Ten minutes at 44,000/s had no election, no change of proposer and no failed request. One node logged once that it lagged in applying and stopped serving. Only the
counts of the log messages were kept, so whether that was during the load or the read-back is not known.
