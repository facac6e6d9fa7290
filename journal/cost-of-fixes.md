# What the correctness fixes cost

Release 0.2.0 (`342f113`) and `9ba105e` ran alternately, three times each, with 9 x 5 nodes on one otherwise idle 32-core EPYC machine:

```sh
nerova bench --rate 44000 --warmup 5s --duration 20s
```

| | Private p99 in the worst window, ms | Handoff p99 in the worst window, ms | Longest pause of handoffs, ms | Node cores |
|---|---|---|---|---|
| 0.2.0 | 16.4, 9.8, 9.8 | 47.1, 39.2, 36.6 | 85, 80, 64 | 16.2, 15.8, 15.3 |
| `9ba105e` | 9.9, 9.8, 9.7 | 36.1, 37.4, 36.9 | 100, 116, 92 | 15.8, 15.5, 15.9 |

Latency and processor time do not differ beyond the spread of the runs. The longest pause of handoffs is about 25 ms longer in these runs; we did not
look for the cause. Each run read back about 1.9 million entries without a violation.

The standard mix does not show the extra round of consensus for corrections and dated movements, or the costs of restores and repairs.
Each `bug-*.md` file states the cost of its own fix. The figures at 440,000 writes a second and on separate machines were not measured again.

## After the second sync of the log

The end marker of the log makes each commit wait for two syncs in a row. [Another entry](figures-0.3.md) has the last comparison with 0.2.0. The
earlier ones follow, each with three alternating runs. A pair is the p99 of private writes and of handoffs in the worst window, in ms. A star marks a
run whose processors waited over 200 s in all for the host.

| Commit and rate | The commit | 0.2.0 |
|---|---|---|
| `8fcadaa`, 44,000 | 16 / 75*, 16 / 67, 15 / 62 | 123 / 494*, 13 / 51, 12 / 43 |
| `d94e511`, 44,000 | 25 / 126*, 114 / 500*, 16 / 64 | 19 / 55, 11 / 40, 11 / 42 |
| `d94e511`, 44,000, again | 20 / 109, 15 / 59, 15 / 62 | 17 / 61, 11 / 44, 13 / 49 |
| `8dc305e` (rule version 3), 44,000 | 15 / 66, 14 / 60, 13 / 53 | 22 / 58, 11 / 43, 10 / 39 |
| `1faeeb2` (rule version 3), 44,000 | 43 / 220*, 30 / 153, 26 / 141 | 39 / 160*, 24 / 107*, 11 / 41 |
| `35fb0e7` (rule version 3), 44,000 | 61 / 281, 164 / 619, 16 / 80 | 98 / 389*, 134 / 533, 52 / 214* |
| `d94e511`, 440,000 | failed writes*, failed writes*, 279 / 1,204 | 729 / 1,090, 173 / 309, 212 / 369 |

On a quiet host at 44,000 writes a second, the private p99 is about 3 ms higher and that of handoffs about 18 ms. The longest pause of handoffs is about
145 ms instead of 85. The nodes take 13 cores instead of 15.6, probably because longer commits make larger batches. At 440,000 offered writes a second,
`d94e511` committed 372,000 to 435,000, and 0.2.0 436,000 to 440,000. We did not measure the second sync apart from the other fixes.

The host was busy in all runs of `35fb0e7`, and its processors waited 67 to 130 s. Its medians were 8.4 to 9.5 ms for private writes and 40 to 45 ms for
handoffs, against 7.1 to 8.4 and 32 to 36 ms for 0.2.0. No run had a violation.

The reproduction of [large shared requests beside slow disks](bugs/bug-large-shared-requests-refuse-private-writes.md) failed in one of three runs of
`d94e511`, with 2 of 5,088 private writes refused, and in all three runs of 0.2.0. A later fix ended those refusals.

### Slow disks refuse writes at half the sync time

An independent model that tested the core got HTTP 429 with syncs of 100 ms, where 0.2.0 refused nothing. We repeated its load three times for
each row: a company of three nodes gets about 85 private writes and 4 MB a second, for 20 s.

| Version | Added time per sync | Median answer | Refused writes |
|---|---|---|---|
| 0.2.0 | 100 ms | 0.20 to 0.21 s | none |
| With the second sync | 50 ms | 0.20 to 0.21 s | none |
| 0.2.0 | 200 ms | 0.37 s | 16%, 17%, 20% |
| With the second sync | 100 ms | 0.36 to 0.37 s | 16%, 21%, 18% |

A disk thus behaves like one with twice its sync time under 0.2.0, and writes reach the documented admission limit of 400 ms sooner. No promise is
broken. Every admitted write committed within 0.8 s, so the rate fell in proportion (P13), and the other companies sent nothing (P12). In the one
run of the last row that cleared the fault, writes took 10 ms and none was refused from 2 s later.

## Lineages, the pipeline and the admission policy

Release 0.3.0 and `150ac6e` ran alternately on an otherwise idle 32-core machine, with the standard mix for 10 s. A pair is the private and the handoff p99 in ms.

| Writes a second | 0.3.0 | `150ac6e` | Node cores, before and after |
|---|---|---|---|
| 44,000 | 23 / 98, 16 / 80, 14 / 56 | 15 / 59, 14 / 55, 14 / 55 | 13.0 to 13.6; 13.0 to 13.2 |
| 300,000 | 87 / 195, 39 / 176, 73 / 313 | 77 / 365, 34 / 154, 76 / 317 | 20.6 to 21.2; 20.4 to 21.2 |

The host took the most processor time in the first pair of runs. At 250,000 for 15 s, an earlier commit (`40ab52a`) had 38 / 203, 35 / 166 and 31 / 186,
against 55 / 190, 32 / 139 and 34 / 145. Processor time is unchanged. The handoff p99 at the high rates was higher in five of six pairs, but the ranges overlap.

On a busier host at 44,000, the same code had 40 / 159, 17 / 81 and 16 / 69 on 13.5 to 13.8 cores. Release 0.1.0, which syncs once, had 28 / 134, 16 / 64 and 9 / 36 on 11.0 to 12.6.

## The second sync, and rule version 5

The [manual](../docs/performance.md#one-machine) has the runs of `52e8f468`, in which batches name their predecessors. The host stole 9 to 16 cores in its six worst runs with 3 ms syncs, so those
show little. Before the predecessors, `e3d3e773` had rule version 5, an end marker of three blocks and the request journal. It had 14 / 67, 16 / 82, 17 / 78 and 20 / 102 on 14 cores,
and with 3 ms syncs 29 / 155, 30 / 158, 30 / 165 and 30 / 166 on 11. The later runs on a quiet host are about a tenth slower, and with 3 ms syncs so are those of 0.4.0 beside them. Before the journal, `a5e7dec2` had
15 / 78, 17 / 77, 24 / 121 and 33 / 154, and with 3 ms syncs 28 / 157, 33 / 182, 34 / 180 and 41 / 215; the host stole over a core in the worst three. Before all three, `12a67995` had
16 / 78, 16 / 83, 18 / 100 and 27 / 127, and with 3 ms syncs 27 / 148, 29 / 161, 32 / 172 and 34 / 180. On a quiet host they thus cost nothing that these runs can show,
and the difference to 0.4.0 remains that of the second sync. The standard mix reserves no prefix, so it omits the disclosure that version 5 sends to a prefix's owner.
