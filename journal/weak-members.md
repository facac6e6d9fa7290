# A member with a weak machine

## Problem

Among 31 voters on separate machines, 30 had a handoff p99 of 400 to 730 ms, and one had 6.8 s.

## What was ruled out

In virtual time, before the [pacing](many-voters.md), ten of 31 members each got one defect. An intact member's p99 was 374 ms.

| Defect | Its owner's p99 |
|---|---|
| Commits of 100 ms, or 600 ms | 0.7 s, 2.2 s |
| The agent runs every 100 ms, or 600 ms | 0.6 s, 1.2 s |
| Execution takes 80% of the time | 0.4 s |
| 300 ms more on each link | 1.1 s |
| One inbound link, also the proposer's, is 2 s late | 0.4 s |
| Outbound links of 120 kB/s | 0.5 s |
| Inbound links of 120 kB/s | 8.7 s after 9 s, and rising |

Only the last is out of proportion: a member that cannot take what the others send falls behind without limit. The pacing cut that traffic to a quarter.

## The link took scheduling delay for congestion

That harness has no link window. The real one shrinks when the one-way delay stays 40 ms above its base for 100 ms, and a busy machine at either end causes just that, on all of its links and no others.
The window fell to 4 KiB, which is 25 kB/s, and grew only while the delay was low.

The transport ran on a virtual clock for 60 s, with 160 ms round trips, unlimited bandwidth, and an extra delay that is drawn anew every 300 ms. Highest delay of a batch in seconds, at 40 and at 120 kB/s:

| Extra delay up to | 60 ms | 100 ms | 200 ms | 400 ms |
|---|---|---|---|---|
| Before | 0.6, 2.6 | 1.0, 7.0 | 3.1, 17.2 | 16.6, 43.9 |
| Ignore delay while the bytes in flight are below the recent peak rate times the round trip | 0.2, 0.3 | 0.6, 0.6 | 1.2, 2.5 | 2.4, 13.7 |
| Also while a simulated queue at two thirds of that rate is as short | 0.2, 0.2 | 0.3, 0.5 | 0.9, 1.5 | 1.6, 2.2 |
| **But not an excess that stays constant for 1 s** | 0.1, 0.2 | 0.3, 0.5 | 0.9, 1.5 | 2.0, 5.2 |

The first rule alone fails because the delay itself raises the bytes in flight. The second kept a link from measuring its new base after a route became 80 ms longer: at 240 kB/s, batches were up to 7 s late instead of 1 s.
Keeping the count of decreases across ignored samples helped only in some runs, since the window grew again before the base was measured. With the third rule, such a link is normal within 7 s.
A delay over 500 ms always counts, and discards the measured rate.

The cost is a later reaction to a real bottleneck. On saturated paths of 20 kB/s to 1.5 MB/s, throughput is unchanged, and the p99 of control messages is mostly under 50 ms higher. In the 10 s after a saturated path fell from 600 to 300 kB/s,
it was 760 ms instead of 317, with a tenth less throughput; after a fall from unlimited to 300 kB/s, 3.8 s instead of 3.1.

This reproduces the symptom, but the original run recorded no windows, so it is not proved to be that run's cause.

## Behind throttling proxies

Nine single-node companies had a median of 3.5 s behind TCP proxies that, after the start, limited each connection to 300 kB/s with 160 ms round trips. A new proxy with those limits did not reproduce that.
It queues each read with its due time, so its delay does not lower its rate. One run of 33 s each, at 4,000 handoffs a second on a saturated machine, with no timeout and no view change:

| | Median | p99 in windows of 3 s, after the first two |
|---|---|---|
| Before the change above | 549 ms | 614 to 1,695 ms |
| With its first two rules | 502 ms | 548 to 663 ms |

The first windows had 1.6 and 2.0 s, because a link that becomes longer needs about 8 s to notice, and has one connection for each class until then. The earlier proxy remains the likeliest cause.
