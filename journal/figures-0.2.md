# Figures from before release 0.4.0

The manual gave these figures until release 0.4.0. A pair is the private and the handoff p99 in milliseconds.

## Separate machines

Unless a commit is named, the remaining figures are from release 0.2.0, whose aged mix was lighter. Each node has a virtual machine of 4 cores and 16 GiB on a shared host,
and a user-space network tunnel takes part of those cores. A figure without a range is from one run.

The aged mix ran for 20 to 40 s on 45 machines, with 5 million containers and 25 million records. Here the p99 is that of the
whole run, as two load generators saw it.

| Writes a second | Private p99 | Handoff p99 |
|---|---|---|
| 300,000 | 32 to 38 ms, and 118 ms in the worst window | 106 to 116 ms |
| 600,000 | 105 to 176 ms | 197 to 268 ms |
| 1,000,000 | 972,000 committed; the largest company's queue overflowed | |

The next figures are from 7 companies of 3 nodes with 10 million containers and 50 million records, at 44,000 writes a second for 15 to 20 s
([method](two-lanes.md)).

| Case | Result |
|---|---|
| A nearly empty ledger, for comparison | 79 / 125 |
| The aged ledger | 43 / 112 |
| Two companies add 77,000 hostile transactions a second | 184 / 245 at the onset. The private p99 of the median second rises from 32 to 33 ms. |
| Memory and restart, after a run at 700,000 writes a second | The largest node holds 1.7 GB, and serves 3.9 s after it was killed. |

## Three continents

The companies are on separate machines in three sites, with round trips of 80, 160 and 180 ms. Each node has 100 Mbit/s to each other
site, packets have 1,500 bytes, all sockets use CUBIC, and 0.5% of the packets are lost. The load is 44,000 writes a second.
Propagation alone takes a handoff 390 ms.

| Case | Handoffs |
|---|---|
| 190 s with the default quotas | The median is 397 ms and the p99 465 ms, with no view change. Of 19 windows, 11 are within 650 ms. The worst has 1,147 ms, because a company moved its leader. |
| Two companies withhold and flood | The p99 of three windows is 614 to 725 ms. |
| Bursts of 10,000 handoffs | Each ends within 1.7 s, and the other companies' p99 is at most 481 ms. |
| A site is cut off for 60 s | Latency is normal 5 s after it returns. |

The last three cases used ten times the default quotas. The [journal](real-links.md) has the method and further cases.

With [31 voters](three-continents.md) of one node, on `6e3efac` with the default congestion control, 26 companies had a p99 of 453 to 586 ms, and five on contended hosts
up to 1,335 ms. With ten faulty it was 733 to 934 ms, after a pause of 1.7 s. Each sent 2.6 to 5.5 MB/s.

## Failures and overload

These cases used one company of five separate machines unless stated ([leaders](leader-choice.md),
[clients](client-placement.md), [overload](admission.md)).

| Case | Result |
|---|---|
| The leader is killed, with 10,000 clients | Writes pause for 23 to 24 ms. |
| The leader is paused, with 10,000 clients, on one machine | Writes pause for 0.5 to 0.6 s. |
| The leader's disk, network or processor is slow | Another node leads after 1.2 to 2 s, or [later if the gain is small](../docs/operate/leadership.md). |
| Proposers fail, on one machine | Handoffs pause for 0.3 to 0.9 s. |
| All nodes of the consortium reboot, on one machine | The first handoff takes 2.7 to 3.1 s. |
| 2 million writes a second are offered, beside three one-node companies | 1.09 million commit, with no election. Handoffs fall to 59% of their peak rate. The backlog is gone 1 to 2 s after the excess ends. |
| 4 x 7 nodes in regions 10, 25 and 25 ms apart, at 19,500 writes a second | The p99 is 35 / 144. Losing a region pauses writes for up to 1.2 s. |

## Other work

| Work | Result |
|---|---|
| Random reads of uncached records from one 4-core node | 32,000 to 37,000 a second, limited by [decompression](record-reads.md) |
| A prefix scan of uncached records from that node | 57,000 to 69,000 records a second |
| 200 clients book with increments, on one company and one machine | 25,600 to 31,400 a second on four voyages, and 22,500 to 28,600 on 5,000 |
| `nerova import` of 10,000 COARRI moves, on an idle sandbox | 0.7 to 1.8 s |
| A company joins 4 million containers under load, on one machine | It votes after 11 to 12 s from a snapshot, and after 21 to 25 s by replay. |
| Stored bytes of a handoff | 78 with confidential details, and 95 with vessel, voyage and facility |
