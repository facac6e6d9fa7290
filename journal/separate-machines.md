# The cloud case on separate machines, after the pacing

## The question

On one machine, 45 nodes share one disk and 32 cores, so [pacing by queueing](queueing-pacing.md) sees queues that no deployment has, and no node is slower than another.
Only separate machines can answer these:

1. Does the cloud case at 44,000 writes a second have medians of 9 / 100 ms there, within the limits, also with two companies faulty?
2. Do leaders stay where they are on shared hosts, which moved them 28 times in 32 minutes before?
3. Does the new pacing of many voters hold for 31 x 3 nodes at 88,000 writes a second?

The smallest set for the first two is 45 machines of 4 cores and one for the load. The third uses the same machines, with two nodes on each, so it gives only an upper bound.

## Method

`scripts/trial-consortium` ran one node on each machine, with the default limits, and injected the 2 ms and the 20 ms. One `nerova bench --profiles` on 8 cores sent the standard mix over
100,000 containers, after a warm-up of 10 s. `093ace1d` and `f40c6124` alternated on the same machines. A user-space tunnel carries all traffic, with a local round trip of 1.5 ms.
The hosts are shared, and their processors can differ by a factor of two. All answers were checked as they came, and the third run read 5.4 million entries back. There was no violation.

## Results

A pair is private / handoff, in ms. The limit is about 5.4 / 70 at the client.

| Run | Median | p99 of all writes | p99 in the worst company and window | Windows within the limits |
|---|---|---|---|---|
| `093ace1d`, 180 s | 12.0 / 111 | 57 / 260 | 590 / 1,028 | 17% |
| `f40c6124`, 60 s | 15.4 / 129 | 36 / 180 | 75 / 340 | 33% |
| `093ace1d`, 60 s | 10.8 / 101 | 36 / 164 | 120 / 442 | 50% |
| `f40c6124`, 60 s | 14.8 / 130 | 55 / 227 | 807 / 1,794 | 17% |
| `093ace1d`, 60 s | 9.0 / 95 | 39 / 178 | 82 / 358 | 33% |
| `f40c6124`, 60 s | 13.9 / 122 | 38 / 187 | 82 / 334 | 17% |
| `093ace1d`, 60 s; the proposer equivocates and another company is slow, over 50,000 containers | 9.5 / 108 | 41 / 219 | 87 / 352 | 50% |
| `093ace1d`, 31 x 3 at 88,000 a second, 60 s, links of 1,000 Mbit/s | 12.2 / 160 | 69 / 336 | 285 / 766 | 0% |

1. **The medians fell by a quarter, and reached 9 / 100 in one run of three. No run was within the limits, and the tails did not improve.**
2. Leaders moved 7 times in 7 minutes under load, which is as often as before. None moved back and forth.
3. 31 voters miss their medians of 10 / 110 by far.

## Where the time goes

The third run of 9 x 5, and the run of 31 x 3, on the nodes:

| Stage, median and p99 in ms | Limit | 9 x 5 | 31 x 3 |
|---|---|---|---|
| A sync of the log | 2.2 | 2.5, 7.3 | 2.8, 10 |
| A private write's pacing | 0 | 1.0, 5.6 | 1.6, 11 |
| A commit in the company | 3.8 | 4.8, 22 | 5.3, 33 |
| A handoff's pacing | 0 | 3.4, 17 | 16, 51 |
| Until the company votes for its block | 21 | 30, 47 | 55, 98 |
| of which the block's pacing | 0 | 5.9, 14 | 25, 51 |
| The first vote's commit | 3.8 | 6.2, 21 | 13, 57 |
| Each of three exchanges of votes or signatures | 10.6 | 12 to 13, 17 to 19 | 15 to 16, 21 to 27 |
| A whole handoff | 68 | 92, 151 | 155, 290 |

| Cores of a machine: median, 90%, most | Computing | System and tunnel | Stolen | Idle, median |
|---|---|---|---|---|
| 9 x 5 | 0.20, 0.72, 0.88 | 0.24, 1.06, 1.10 | 0.13, 0.78, 1.26 | 3.3 |
| 31 x 3 | 0.54, 0.97, 1.13 | 0.59, 1.34, 1.47 | 0.23, 0.75, 1.87 | 1.9 |

## What stands in the way

**The tail follows single machines.** In each run of 9 x 5, the best companies had a private p99 of 16 to 21 ms in their worst window, and the last one 82 to 590. Of the seven leader changes, five name pauses
or a wait for processors. In the first run, one leader then lost 0.3 to 1.4 cores to its host for over two minutes, while a follower lost at most 0.35, and it stayed the leader.
Stolen time comes in bursts, which raise the p99 and leave the median.

**31 voters wait for their pacing.** The handoff's and the block's pacing take 41 ms of the 87 above the limit, while half of each machine is idle. Whether the two nodes on each machine
raised the measured queueing, or the budget for many voters is too small, was not separated.
The blocks were at their maximum of 48 ms, which [the rule](queueing-pacing.md#choice) reaches for 31 voters at a utilization of about 62%. It takes that of the 21st leader, and the median machine had 53% with its stolen time.
So that explains the figure by calculation. With one node on each machine, a utilization of 40% would give about 23 ms.
