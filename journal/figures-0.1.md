# The figures of release 0.1.0

This was the manual's performance page at that release. Its targets are those of the time.

*Capacity* is the highest rate of the [standard mix](../docs/reference/benchmarking.md) at which every honest company, in every 10 s
window, has a p99 within 50 ms for private writes and 250 ms for handoffs. A pair such as 9 / 32 is that worst-window
p99 in milliseconds, private first. All runs use the defaults (TLS, signatures, synced disks, `raft`, `pbft`, 9 x 5 nodes)
unless noted, and no report that was kept shows a wrong answer.

| Hardware | |
|---|---|
| One machine | A 32-core AMD EPYC virtual machine with one disk, for all nodes and the generator. Its host is shared: *busy host* marks a run in which the virtual CPUs waited 40 to 375 s for it, against under 30 s in a quiet one. |
| Separate machines | A virtual machine of 4 cores for each node, on shared hosts. The network is a user-space tunnel with round trips of 3 ms, which costs a leader about as much CPU as the node does. |

## Targets

| | Target | Measured | Met |
|---|---|---|---|
| T1 capacity, one machine | 440,000/s, and twice the peers | 440,000/s in 8 of 11 runs on a quiet host, healthy or with two faulty companies, and in 1 of 6 on a busy one; 2.6 times the peers' best | in most runs on a quiet host |
| T2 p99 at 44,000/s | 6 / 20 | 10 to 12 ms; 33 to 44 ms | no |
| T3 node CPU at 44,000/s | 7.5 cores | 12.4 to 12.7 | no |
| T4 two companies faulty | 80% of capacity; private p99 within 20% | 440,000/s in all eight modes; 12.2 ms in one run, against 8.9 to 10.9 healthy in that version | rate yes; latency borderline |
| T5 10,000 connections, unbatched | 44,000/s within the limits | 44,000/s at 25 / 65 | yes |
| T6 capacity, 45 machines of 4 cores | 1,000,000/s | 400,000/s with two faulty companies and 500,000/s healthy, each in one of two runs; 1,000,000/s at 766 / 983 | no |
| T7 three sites, 80 ms round trips | handoff p99 of 230 ms (`pbft`), 190 ms (`fastbft`) | by site, over a run: 220 to 266 ms, 175 to 254 ms; earlier runs reached 367 ms | in the proposer's site only |
| T8 a leader is killed; is silent | pause of 250 ms; 1 s | up to 0.13 s; 0.80 to 0.92 s | yes |
| T8 the proposer fails | pause of 1.5 s | up to 0.74 s; 1.25 s if two proposers in a row censor | yes |
| T8 needless elections | none in 10 minutes | none in 10 minutes on one machine; none in an hour, on an earlier version | yes |
| T9 a node 300 million entries behind | serving in 5 minutes, within the limits | 82 s at 46 / 139, moving 4.6 GiB of small private entries, on an earlier version | yes |
| T10 a company behind, two sources lying | 500,000 entries/s, private p99 of 50 ms | 255,000/s at 47 ms; 518,000/s on one machine while the others are idle | no |
| T11 growth | restart in 5 s; 1 GiB; 4 GiB with 50 million containers | killed at 700,000/s, ready after 0.9 to 7.4 s (median 3.4); 458 to 780 MiB; 690 MiB with 50 million containers, on an earlier version | but for 9 of 36 restarts at that load |
| T12 stored bytes | 100 a handoff; 32 over a compressed private value | 40 a handoff (64 at 44,000/s); 16 to 21 over | yes |
| T13 size | 9 x 7 at 44,000/s; 31 companies | 12 / 43; 31 x 3 nodes correct at 10,000/s | yes |

T6 to T12 are from separate machines ([method and all runs](scale.md)). There the
leaders' CPU limits T6, and five local commits of 4 to 8 ms each use up T7's allowance.

## Latency against load

![Worst-window p99 against offered load, for private writes and handoffs](latency-0.1.svg)

```sh
nerova bench --rate RATE --duration 60s --warmup 10s [--byzantine proposer=MODE --byzantine port3=MODE]
```

| Writes a second | Faults | Quiet host | Busy host | Node cores |
|---|---|---|---|---|
| 44,000 | | 10 / 44, 12 / 33, 10 / 36 | | 12.4 to 12.7 |
| 360,000 | | 26 / 91 | | 17.5 |
| 360,000 | `slow`, `flood` | 43 / 154 | | 16.0 |
| 440,000 | | 29 / 90, 30 / 111, 43 / 167, **115 / 381**, **118 / 261** | 46 / 149, **74 / 236**, **81 / 261**, **142 / 371** | 17.9 to 18.5 |
| 440,000 | `equivocate` twice | 28 / 97, 47 / 159 | | 17.6 to 18.0 |
| 440,000 | `censor`, `withhold` | 29 / 109 | | 17.3 |
| 440,000 | `slow`, `flood` | 25 / 91, 41 / 135, **590 / 1,237** | **81 / 194**, **151 / 522** | 17.7 to 18.3 |
| 440,000* | `silent` twice; `flood`, `replay`; `withhold`, `false-history` | 38 / 135; 27 / 81; 20 / 110 (25 s each) | | 17.6 to 18.3 |
| 500,000; 560,000; 620,000* | | **106 / 375**; **180 / 766**; **178 / 627** | | 19.1 to 20.7 |

Bold runs missed a limit, and rows marked * are from a slightly earlier version. One run at 440,000/s and those at 44,000/s read all
entries back; the others checked only the answers (`--verify=false`). Of six runs at 440,000/s, only the latencies were kept, not the result of that check.

At 440,000/s the nodes write about 440 MB/s, and a few slow seconds of the disk spoil a window. In the one quiet miss whose disk was sampled, a write took
up to 1.4 ms instead of 0.3 ms. From 500,000/s on the disk stalls for seconds once 20 to 30 GB have been written. The first run on a newly started virtual
machine is slower for about 12 s, so these machines had run a load before. The [journal](performance.md) has the roofline and each attempt.

## Latency against CPU

At 44,000/s the nodes' CPU goes mostly to thread wake-ups for commits and votes, not to transactions, so T2 and T3 pull in
opposite directions. The default favours latency. With [`min_commit_interval`](../docs/reference/configuration.md) at 5 ms
(`nerova bench --min-commit-interval 5ms`), one 60 s run on a busy host took 8.8 cores at 13 / 63.

## Against the baseline and the peers

The tag `baseline` is the first version that ran the mix. Three alternating 60 s runs of each, on one machine. The host was busy
for the baseline's first.

| | `baseline` | Now | Ratio of medians |
|---|---|---|---|
| Private p99 at 44,000/s, ms | 65.3, 41.5, 36.1 | 10.3, 11.7, 9.8 | 0.25 |
| Handoff p99 at 44,000/s, ms | 235, 141, 136 | 44, 33, 36 | 0.25 |
| Node cores at 44,000/s | 17.5, 19.3, 19.8 | 12.7, 12.4, 12.5 | 0.65 |
| Capacity, from separate runs | 140,000/s met in one run of three | 440,000/s met in three healthy runs of five | about 3 |

The [peers](../docs/reference/benchmarking.md) are nine etcd 3.7 clusters beside a SmartBFT network, run with
`go -C benchmarks/peers run . --systems peers --rate RATE --duration 60s --warmup 10s`, once for each figure.

| | Peers | Nerova |
|---|---|---|
| In turn on one quiet host | 150,000/s at **197 / 127**; 170,000/s at **66 / 132**; 190,000/s at **123 / 152** | 360,000/s met in both runs; 440,000/s in three of five |
| In turn on a mostly busy host | 150,000/s at 41 / 116 (quiet); 170,000/s at **477 / 191**; 195,000/s at **942 / 216**; 220,000/s fell behind | 440,000/s met in three runs of six |
| Highest rate that met the limits on any host | 170,000/s at 40 / 124 (40 s) | 440,000/s |
| 44,000/s, on separate hosts | 43 / 103, 13.3 cores (30 s) | 10 / 36, 12.5 cores |

The ratio of the highest rates is 2.6. The peers miss the private limit erratically from 150,000/s on, and kept up with 195,000/s at most.

## Other workloads

Single runs on one machine, of 3 to 35 s unless stated ([method](width.md)).

| Workload | Result |
|---|---|
| 44,000/s for 10 minutes, on the development machine | 22 / 87, 562 MiB on the largest node; 47 million entries read back |
| 50 writes a second | 9 / 25, 1.3 cores |
| `fastbft` at 44,000/s; `paxos` and `fastbft` at 440,000/s | 10 / 29; 28 / 84 |
| 1,000,000 writes a second offered | 687,000/s committed, 629 MiB on the largest node, no pause over 1 s |
| 512 unpaced REST readers on a leader, 4 x 3 nodes | writes at 17 / 58; 23,000 reads/s |
| REST on one node | 35,600 writes/s |
| 1 MB values, overloaded | 315 to 348 writes/s |
| One hot key; one company with 90% of the traffic | 11 / 39; 13 / 40 |
| The largest company's leader killed at 440,000/s | 29 / 90; a pause of 130 ms, and 237 ms for handoffs |
| Bursts of 10,000 handoffs | each done within 118 ms; other writes at 12 / 51 |
| Three companies down for 20 s | private p99 of 6 to 10 ms meanwhile; 88,000 handoffs drained in 3 s, with 58 ms in that window |
| 44,000/s with 100 watchers on a leader | 12 / 40; 1.4 million entries/s delivered |
| SDK reads of uniformly random records on one node | 15,000/s with the sandbox's 3 threads; 42,000/s with 8 |
| A prefix scan of records written in random order | 19,000 records/s in pages of 1,000; 46,000/s in pages of 10,000 |
| `nerova import` of 10,000 rows, on an idle sandbox | 0.5 to 1.4 s to register from CSV; 0.7 to 1.8 s for the discharges in a COARRI file |

A record that is not cached costs about 45 µs, to decompress its block, and reads use at most half of a node's threads.
