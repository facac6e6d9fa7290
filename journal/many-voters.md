# Pacing many voters

## Problem

With 31 voters on three continents, each company sent 7 MB/s in 13,000 packets over 750 connections, for 0.35 MB/s of batches. On one machine, 64 voters needed 5 to 8 s for a handoff, and 100 timed out.
Each batch makes every voter acknowledge it to all others, and each slot costs every voter three messages to all others and 2(n - f) signature checks, whatever they hold.

`go test ./internal/agent -run - -bench ThirtyOneVoters -benchtime 1x` runs real agents in virtual time, with uneven origins and commits of 4 ms. It adds the links' second copies and 100 bytes of headers for each packet.
It has no packet loss and no limit on processor time. Its runs repeat exactly.

## Choice

Batches of one origin, and slots, are at least n² / 20 ms apart. That keeps a voter's acknowledgements, which grow with n² for each round of batches, at a constant rate. Up to ten voters nothing is paced.
An idle origin or proposer still does not wait. The interval is added to the proposer's limits.

Control frames to one member are apart by a third of that interval or an eighth of the round trip, whichever is less. Acknowledgements wait for the next vote, except those to the proposer. Heartbeats and echoes leave at once,
or the waits would enter the measured round trip and, sixfold, the timeout. These three changes were measured only together.

| 31 voters, virtual time | Sent, MB/s | Packets a second | Worst company's p99, ms |
|---|---|---|---|
| Three continents, 4,000 handoffs a second | 10.4, then **2.65** | 23,800, then 4,330 | 283, then 386 |
| The same with ten down | 4.4, then 1.81 | 8,900, then 3,040 | 445, then 556 |
| 20 ms round trips, 8,000 a second, ten down | 11.9, then 3.05 | 23,100, then 4,510 | 88, then 159 |

The bytes are a mean: an origin sends each of its batches 50 times, with the copies. The price is two intervals in the p99.

A short link's report now waits 200 ms for a message to carry it, not 40: with sparse frames, each caused a packet in return. That gain was not measured alone.

## On one machine

An idle 32-core machine, 44,000 writes a second for 10 s, at `942c51fa` and `e5969abf`. Those commits still had two syncs for each commit, reports after 40 ms, and an interval of at most 250 ms. Nothing alternated with the unpaced code.

| Nodes | Private / handoff p99, ms | Cores | Target |
|---|---|---|---|
| 31 x 3, 2 ms syncs | 77 / 336; with 2 cores stolen, 126 / 494 and 130 / 532 | 22 | Missed: 50 / 250 on 16 cores |
| 64 x 1, 200,000 containers | 272 / 606, 249 / 659 | 24 | Met: 1 s |
| 100 x 1 | A million registrations were unfinished after 100 s | 30 | 3 s |

The upper bound was a wrong guess: a machine that runs all voters does n² work for each slot. Without it, 100 voters have a p99 of 1.0 s in virtual time, also with 33 down. They were not run again on real processes.

The [figures of release 0.4.0](../docs/performance.md#one-machine) meet the target for 64 x 1. On 31 x 3 they miss the private limit by 7 ms, on 23 cores. 100 x 1 last took 4.7 s, on a saturated machine.

The likely limit of 31 x 3 is the company logs. A private write took 33 ms at the median, and a handoff needs five such commits besides the pacing. In one short profile of a company on a saturated machine, at a quarter of the rate,
the agent took 35% of the processor time, of which signatures were 15 points, and reading the links another 7%.

## Not built

- **Acknowledging only batches that no accepted block holds** would remove most acknowledgements. But the voters' byte quota and the slot timer both start from them, and the target is met without it.
- **Small batches in control frames on long links** would save a quarter of the packets, and let a vote wait for a batch.

## Exactly f voters down

Every quorum then needs each remaining voter. When one stalled, every origin's early batches missed their quorum, and each origin lost its early proposals for 10 s. The charge is now refunded if the late origins and the silent
members together exceed f. Counting only late origins would not cover a load from few companies. With four voters, one down and one stalling for 250 ms in every 2 s, the median between stalls fell from 567 ms to the 430 ms of a run
without stalls. With 31 paced voters the same stalls made no difference (535 and 532 ms).

The byte quota still applies to every batch while a member is down.

## The bytes of each company

One second of virtual time with 31 healthy voters on three continents, in MB/s with the second copies:

| Company | Batches | Acknowledgements | Outlines | Votes and signatures | All, with headers | With twice the interval |
|---|---|---|---|---|---|---|
| Proposer and largest origin | 1.73 | 0.91 | 0.94 | 0.32 | 4.53 | 3.00 |
| Second largest | 1.52 | 0.92 | | 0.39 | 3.36 | 2.39 |
| Smallest | 0.33 | 0.90 | | 0.38 | 2.04 | 1.17 |

Twice the interval raises the worst p99 from 391 to 419 ms. The interval therefore grows by a third of the round trip's excess over it, up to twice its length, and each disconnected member takes back a share of that:
with members down, less is sent anyway, and each step waits for the slowest. Round trips of 20 ms and up to ten voters see no change. Half the excess gave 2.1 MB/s and 447 ms in virtual time.
[Separate machines](three-continents.md#the-second-question) measured the third.
