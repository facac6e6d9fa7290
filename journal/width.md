# Workloads other than the standard mix

Each workload was run once on 9 x 5 nodes on one 32-core machine, for 6 to 30 s, and the worst gaps were fixed. A node had
four processors. Latencies are the p99 of the worst company, private and then handoff. No run had a wrong answer.

These needed no change at 44,000 writes a second: one hot key (14 and 70 ms), one company with 90% of the traffic (15 and
63 ms), 9 x 7 nodes (13 and 63 ms), and a burst of 10,000 handoffs (done in 144 ms). After three companies had been down
for 20 s, 90,000 handoffs drained within 2.5 s of their restart. At 300,000 a second, a killed leader paused its company
for 29 ms, and a killed proposer company paused handoffs for 597 ms.

## Watches starved writes

With 100 watches on the largest company's leader, its writes took 3.2 and 4.7 s. Each watch read, converted and encoded
every entry itself, so 100 goroutines were always runnable, and each step of a write waited behind them.

Two changes were measured only together. Page reads now queue for half the processors. Watches at the same cursor share
one encoded page, and pages end at multiples of 1,024 so that watches that start apart converge. Writes then took 40 and
104 ms, and 26 and 91 ms in a second run. The watches received 964,000 and 1.35 million entries a second instead of
446,000; the second run gave the receiving process `GOGC=1000`, so the receiver was the limit in the first.

A shared page that reached the end of the view before a watch began is not given to that watch: its `at_end` would precede
a write that the client has seen acknowledged. A slot is held for at most 100 ms, because a read may wait for the archive.

## Listing records

`record list` of 110,000 records that were written in random order took 6.4 s.

| Change | Time |
|---|---|
| Read a page's values in version order, so that each 32 KiB block is decoded about once for each page | 2.2-2.4 s |
| Buffer the table, which wrote each cell to the pipe separately, and do not encode JSON for text output | 1.2-1.4 s |

The first gain shrinks as the listed records spread over more blocks. A page of 100 such records still decodes 100 blocks,
and a node serves 50,000 to 70,000 random records a second.

## A gibibyte at start

One node of a fresh cluster had 1.1 GB resident. To request huge pages, a node allocated 1 GiB that it never touched. The
runtime clears a whole allocation if any of its pages has been used, which happened in 16 of 400 starts. It now allocates
16 MiB at a time.

## 10,000 connections

The rate holds, but private p99 was 133 ms, over the limit of 50 ms. Most seconds of that run had 12 to 29 ms, and one
stall hit all companies at once. In a second run `GODEBUG=gctrace=1` put the stall at the generator's only collection:
231 ms and 5.3 CPU-seconds, for 615 MB and the stacks of 10,000 clients.

Removing the collection did not meet the limit. `GOGC=off` in the generator gave 92 ms, while a build ran beside it. Ten
generators of 1,000 connections gave 68 to 188 ms, and were themselves 11 ms late. The nodes take 16 cores and the
generators 6, so this target seemed to need the generator on another machine.

The cause of the long collections was found later. A goroutine that allocates during the mark phase must first scan 64 KiB,
and 50,000 of them owe more than there is to scan, so the collection behaves like one pause: 1,587 of its 2,307 CPU-ms
were such assists. The generator now sizes its heap so that no collection falls in the run. A leader with 1,100
connections had the same pause, 18 to 37 ms every 2.3 s, and its heap now grows by 160 MiB for each 1,024 goroutines, up to
1 GiB. On 4 x 1 nodes with 4,400 connections, that alone took the nodes from 4.84, 4.93 and 5.12 cores to 4.28, 4.62 and 4.78,
and the worst p99 from 9, 18 and 18 ms to 8, 11 and 17. An idle client's monitor now wakes once a second instead of after each call.

Runs at 44,000/s with no read-back, all but the last beside builds and tests on 12 of the 32 cores:

| Version | Duration | p99, ms | Generator cores |
|---|---|---|---|
| one collection in the generator | 20 s | 430 / 434 | 3.3 |
| none in the generator | 30 s | 43 / 135 | 3.6 |
| the same | 60 s | 55 / 123 | 3.8 |
| and fewer on the leaders, at a load average that reached 107 | 60 s | 2,179 / 3,621 | 4.0 |
| the same on a quieter machine, with later changes to the nodes; the largest had 1.1 GiB | 60 s | 16 / 53 | 4.5 |

## Point reads starved writes

512 connections of back-to-back REST reads on a leader kept all four processors busy, and Go polls the network only when one
has nothing to run, or every 10 ms. Point reads now queue for half the processors, as page reads do, but hold a slot for at most
2 ms, so that two slots still start 1,000 reads a second from a slow archive. On 4 x 3 nodes at 20,000 writes a second, one run
each, the writes' p99 fell from 62 and 160 ms to 17 and 58 ms, and the reads from 40,000 to 23,000 a second. Record reads on a stream
take a slot for each 32: with 512 callers, 9 and 28 ms at 75,000 reads a second, against 18 and 68 ms at 58,000.

REST itself was left alone. 512 writers reach 35,600 a second on a leader, and the profile is flat: `net/http` and TLS 32%, the
gateway 12%, JSON 11%. Several transactions in a request avoid the first two.

## Overload

At 900,000 a second over 200,000 containers, throughput stayed between 684,000 and 763,000, and the largest node had
354 MiB. Over a million containers, beside another job of 2.5 cores, it stayed between 411,000 and 533,000, with 452 MiB.
The excess waited in the generator and the SDK.

A run at 1.5 million showed latencies of 34 s with few refusals and a generator lag of 77 ms, which cannot all be true.
The generator sampled its lag once for each pass over the overdue arrivals, so one that never caught up took almost no
samples. It now samples during a pass, and in the next overload run reported 14 s.

## Cost to the standard mix

At 300,000 a second, in alternating runs of 6 s beside another job, the nodes took 18.0, 18.3 and 18.1 cores before the changes
to watches and to the heap, and 17.9, 17.8 and 17.8 after. Private p99 was 62, 91 and 94 ms before, and 68, 106 and 107 ms
after. It rose through the series, so these runs cannot rule out a small cost.

## Measured again after the tuning

On 77e0c44, with three threads a node and under 17 s of waiting for the host; `docs/performance.md` has the figures. Every write workload
improved or held. Record reads seemed to have fallen from 50,800 to 15,300 a second, and scans from 59,700 to 19,000. The first guess
was the eviction of chain pages. The profile put 8% in file reads and 71% in decoding one block for each record, as before. The difference
is the read limit, which leaves one slot of three threads, and the page size. On a loaded machine with 111,000 records, eight threads gave 42,000
reads a second, and pages of 10,000 gave 46,000 records a second. Smaller blocks would trade stored bytes (T12) for this, and were not built.

With three generators that offered 1.2 million a second in all, the four largest companies once completed no handoff within 5 s for 11 to 19 s.
It was the cap on weaves in flight, and is fixed (`weaving.md`).
