# 31 voters on three continents

## The question

In virtual time, the [paced protocol](many-voters.md) gives 31 voters a handoff p99 of 386 ms at 2.65 MB/s. That model has no packet loss, no TCP and no
limit on processors, and one machine has neither loss nor packets of 1,500 bytes. With 0.5% loss on real connections, does every company stay within
3 MB/s and 650 ms, and within 900 ms with ten faulty? How long is the pause when a site is cut off? That takes one 4-core machine for each voter, and a
small one for each site's load.

## Method

At `6e3efacb`, 31 companies of one node ran `pbft` under rule version 3 on sites of 11, 10 and 10 machines. The round trips were 80, 160 and 180 ms, with
0.5% loss, packets of 1,500 bytes and 100 Mbit/s from each node to each other site. Each site had its own `nerova bench --profiles`, with a third of 44,000
writes a second and 30,000 containers. Each case ran once, in this order, on one ledger. A p99 is that of a company's worst 10 s.

The machines' network tunnel took about as much processor time as the node's 0.74 to 0.95 cores. In the first case, the hosts also stole up to 2.1 of a machine's 4 cores.

## Results

| Case | Handoff median by site, ms | Handoff p99, ms | Target |
|---|---|---|---|
| Healthy, 60 s | 367, 389, 467 | 453 to 586 for 26 companies; 741, 741, 774, 946 and 1,335 for five | 650 |
| The third site cut off for 20 s | 276, 281, 401 | 373 to 453 on the other two sites, whose longest pause was 0.65 s | |
| Ten killed at once, with the proposer, on all sites | 508, 479, 516 | A pause of 1.6 to 1.7 s, and then 540 to 835 in each second | 2 s; 900 |
| Six down, and four that equivocate, delay, censor and withhold, 60 s | 518, 485, 528 | 733 to 889 for 19 companies; 909 and 934 for two | 900 |

No generator found a wrong answer. In the last case, the liars started after an honest company had become the proposer.

The five slow companies had 1.0 to 2.1 cores stolen, and a private p99 of 144 to 418 ms. They did not slow the others, which is the proportion that we wanted.

Healthy nodes sent 1.8 to 4.3 MB/s by their own count. At the network interface, which adds the packet headers and the answers to clients, that was 2.6 to 5.5 MB/s,
with a mean of 3.3, in 4,200 to 6,900 packets and over 375 to 535 sockets. So only the smaller companies meet 3 MB/s. The rest is each origin's own batches, of which it sends 30 copies,
and the proposer's blocks.

The site that was cut off committed again about 5 s after its return, and had drained its backlog after 11 s. Its worst private p99 in a window was 377 ms, during that drain.
Its generator ran out of containers, and so did not send 3,970 handoffs.

## The second question

In virtual time, a longer interval on long links cuts the traffic by a fifth for about 50 ms of p99. With real loss, does it bring each company to 3 MB/s and stay within 650 ms?
And do nine companies still meet their 650 ms, which no run has checked since the pacing and rule version 4? Both need the machines of the first question, and the second only nine of them.

The method was the same, at `28af18fb` under rule version 4, with 4-core generators. The two programs alternated on one ledger, for 30 s each after 10 s of warm-up.
In four runs, one node of the 31 kept the other program, because its file was still busy. Bytes are the nodes' own count.

| Interval | Handoff p99 of 30 companies, ms | Worst window, ms | MB/s: least, mean, most | Companies over 3 MB/s |
|---|---|---|---|---|
| 48 ms | 455 to 537, 438 to 508, 387 to 498 | 831, 705, 528 | 1.8, 2.5, 4.5 | 6 |
| **About 85 ms** | 471 to 582, 416 to 537, 465 to 561 | 684, 635, 1,065 | 1.4, 2.1, 3.9 | 3 |
| 48 ms, six down and four lying, once | 594 to 696 for all 21 | 705 | 1.3, 2.1, 3.2 | 2 |
| **About 63 ms**, the same faults | 618 to 717 for all 21 | 717 | 1.0, 1.9, 2.9 | 0 |

The 31st company was always the same one, whose host stole 1.8 to 2.6 of its 4 cores; it caused the windows above 650 ms. No answer was wrong, and no request failed.
The network interface carried 0.6 to 1.3 MB/s more, with the packet headers and the answers to clients.

The longer interval is the default: it saves a sixth of the traffic for about 45 ms, and latency has that slack. Still over 3 MB/s is the largest company of each site, with 8% of the handoffs.
Its bottleneck is its own batches, which it sends about 50 times with the links' second copies; only relaying them through other members would spread that, for one more hop.

Nine companies with CUBIC, one run each:

| Case | Handoff p99, ms | Target |
|---|---|---|
| Healthy, 60 s | 385 to 502 in 18 windows of the three sites | 650 |
| The proposer equivocates and delays, and another company withholds and floods, 30 s | 508 to 594 | 1,500 |
| Bursts of 10,000 handoffs with the default quotas | Their median was 1.7 s, and the other sites' p99 467 to 532 in the first two windows. The script restarted the nodes during the third, so the slowest burst is unknown. | 5 s |
