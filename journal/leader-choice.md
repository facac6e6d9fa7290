# One rule for choosing the leader, and timeouts that grow

## Problem

Version 0.1.0 had three separate reasons to give up leadership: a sync stuck for 1.4 s, an apply 700 ms behind, and a full disk.
A leader with 60 ms of delay, 10% loss, a slow disk, a wrong clock or no link to other companies kept leading. Under overload
the first two reasons fired 30 to 40 times a minute. A majority with one disk of 1.3 s never elected anyone, because a campaign
had at most 1.2 s.

## Options

1. **Move when the leader's commit latency is high.** It cannot tell a slow leader from a slow or overloaded company, so it flaps.
2. **Try another leader and compare.** Each trial is a pause, and under overload all trials fail.
3. **Each node reports figures that do not depend on its role, and the leader compares them.** Built, as package `placement`.

The hard part of option 3 is that leading is itself a load, so any follower looks better than a busy leader. Three things deal with it.

- The processor figure is the kernel's run-queue wait and stolen time for each second of run time. A Go process that overloads
  itself queues goroutines, not threads, so its own load hardly shows there.
- Each node measures how late its own timer runs, and four times that is deducted from its sync time and jitter. The same
  figure extends the election timeout and the apply lag that a node may have.
- A successor inherits a count of transfers that have not yet helped, and each multiplies the wait by four. In the simulated
  case where the delay follows the role, that leaves three transfers in a minute.

## What was wrong at first

- **Round trips hid packet loss.** A report echoes the peer's newest timestamp. After a retransmission three reports arrive
  together, and the newest has no delay. A leader with a fifth of its messages 200 ms late was replaced after 11.7 s. Jitter now
  comes from each report's one-way transit time, and the same case takes 2.3 to 2.9 s.
- **Among equally lossy nodes one always looks good by chance** (175 ms against 75 ms), and leadership moved. No node now counts
  as better than the company's median.
- **Pairwise margins allowed a cycle of three.** A property test on random constant figures found it: to a preferred node, from
  there to a nearer but slower preferred node, and from there back. A successor must now be a node that would itself stay.
- **A busy leader's lowest round trip is high too.** The overload test moved leadership for "distance" until the timer delay was
  deducted there as well.
- **A heartbeat that arrived after its sender's resignation** made the receiver refuse the successor's pre-vote, so a transfer
  across regions ended with the old leader. Messages of a resigned term are now dropped.

## Timeouts

Doubling every timeout without a limit would make a company wait minutes after a long partition. Only a failed *vote* doubles,
because a vote starts only once a majority has answered. Pre-votes stay under 1.2 s plus the measured round trip. Reports flow
without a leader, so the first campaign already knows the voters' round trips and sync times.

## Overload, and a reboot under overload

With 27 nodes on two cores and 200,000 writes a second offered for a minute, there was no election after the first nine, and the
longest time without a certificate was 4.0 s.

A reboot of 27 overloaded nodes on four cores still took 20.2 and 24.6 s to the first handoff. The guess was more resignations. The
logs showed every leader elected within 2 s and then replaying: a flush was due after a number of entries or a minute, however long
those entries had taken. A node now also flushes after 3 s of work in its lanes, which gave 5.5 s. These are single runs on a busy machine.

Those 3 s still missed the target at 44,000 writes a second. A node now also flushes after 0.5 s of work, but for that reason at most every 5 s, so a busy node flushes no more often than before. With 45 nodes
on one idle machine, three alternating runs paused handoffs for 3.4, 3.6 and 3.2 s without that rule, and for 1.8, 2.0 and 1.8 s with it. Processor time was equal within 1%. The first flush after the preload
raised the private p99 of one second from 11 to about 25 ms.

## On separate machines

One company of five 4-core machines, with the fault on its leader. Each figure is one run, before the damping below.

| Fault | A new leader after |
|---|---|
| Killed | 0.03 s |
| Receives nothing | 0.7 to 0.8 s |
| 30 disk operations a second | 1.2 s |
| 60 ms of delay | 1.5 s |
| 10% loss | 1.8 s |
| Twelve busy processes beside it | about 2 s |

Under loss the resignation did not reach the successor, and another node won. Followers now pass it on.

Four companies of seven nodes, split 3 / 2 / 2 over regions 10, 25 and 25 ms apart, at 19,500 writes a second: version 0.1.0 had a p99 of 97 ms
for private writes and 303 ms for handoffs, and this version 35 and 144. Its first leaders happened to be near the clients. After the clients' region had
been cut off, three leaders returned after 5 s, for their processors, and the fourth after 18 s, for its distance. Losing a region paused writes for up to 1.2 s.

**Small gains moved leaders too often.** On 45 machines across continents, leaders moved twice a minute for 27 against 2 ms of processor delay, or 8
against 4 ms of distance, and each move paused that company's handoffs for 1 to 3 s. The time for which a gain must last now grows as the gain shrinks,
up to 20 s.

**The processor figure was no delay.** Between continents, every leader waited 1 to 2 s in the run queue for each second that it ran, which counted as 20 to 40 ms. But that was
the sum of 10,000 wake-ups a second of 0.1 to 0.2 ms each. In nine samples of ten, its timers were at most 2 ms late. The figure is now capped at eight times the longest timer delay in half a
second. Twelve busy processes still move the leader after 1.6 s. One transfer remained at 440,000 writes a second, for a gain of 7 ms, so the waiting time now grows with the square.

**The end of an outage moved two leaders.** A dial to a site that is cut off takes 5 s to fail, so a company's nodes reconnect seconds apart, and a follower was first. After a long outage, followers
now report it for 7 s longer.

## Every fault on 45 machines

Nine companies of five 2-core machines ran at 44,000 writes a second. The first column is one run, and shows three misses.

| Fault on a leader | A new leader after | After the changes below |
|---|---|---|
| Killed, with 10,000 clients | 0.02 s | 0.01 s, twice |
| Paused, with 10,000 clients | 0.55 s; its own clients waited 1.05 s | 0.54 s; they waited 0.76 s |
| Receives nothing, with 10,000 clients | 0.52 s | 0.39 s |
| Cut off from the other companies | 2.1 s | 2.2 s |
| Clock an hour behind | 1.0 s | 1.0 s |
| 30 disk operations a second; 60 ms of delay | about 1.2 s; 1.5 s | not repeated |
| Three busy processes for each core | 1.7 s | 1.5 s |
| 10% loss | about 3.4 s | 1.4, 1.7 and 1.8 s, on one company |
| Stopped for 75 ms of each 100 ms | not within 8 s | 1.9, 1.9 and 3.3 s, on one heavily loaded machine |

Two proposers in a row that were paused or killed delayed the others' handoffs by up to 0.62 to 0.68 s.

- **Reports hardly show loss on a busy connection**, because later packets trigger a fast retransmission. A node now also reads the retransmission counts of its connections, and
  takes their lower median as its own loss. At 400 ms for a loss of 100%, the move still took 3.3 s; the weight is now 800 ms.
- **A stopped process waits in no run queue**, and its late timers counted as its own load, which excused everything else. Lateness without processor time now counts as a
  suspension, if it occurs three times in half a second. Counted once for each write, the move took 3.8 s; it now counts twice.
- **Several transfers ended at another node than the named one.** A node kept the pre-votes that it had postponed for as long as the leader lived. At the
  resignation it took such a request for a candidate with a short log, and campaigned at once.
- **The election timeout** is 300 ms, plus up to 200 ms while the leader's timers run late. The SDK's silence timeout fell from 750 to 500 ms. An answer of another
  company counts for 1.2 s instead of 1.5 s, which shortens the worst case on paper, but showed no gain in one run.

On one 32-core machine with 10,000 clients, commit 342f113 and this version ran alternately. These are the longest pauses of private writes and handoffs, in ms.

| Fault | 342f113 | This version |
|---|---|---|
| The proposer's leader is killed | 68 / 114, 23 / 69, 23 / 76 | 26 / 65, 16 / 60, 19 / 73 |
| Another leader is paused | 541 / 692, 520 / 639, 553 / 662 | 333 / 390, 365 / 373, 335 / 429 |

On two cores, handoffs took longer: up to 0.56 s after the kill, with a view change, and 1.1 to 1.3 s after a paused or deaf leader. The new leader there shakes hands with the
other companies while it commits the backlog and serves about 280 unbatched clients, and its agent started up to 0.24 s after the election. We did not profile that moment.

## Nine companies in three regions

63 nodes shared 45 machines of two cores, split 3 / 2 / 2, at 44,000 writes a second. The nodes of the clients' region were cut off, while the clients ran on.

| Version | Longest private pause of each company | Handoffs | Leaders back in the clients' region 30 s after it returned |
|---|---|---|---|
| Before | 1.21 to 1.77 s | 1.22 to 1.77 s | 4 of 9, three of them for their processors |
| Shorter timeouts, a new probe at failover, less deduction | 0.72 to 0.89 s, and one 1.09 s | 0.96 to 1.37 s | 5 of 9 |
| **And the clients' distance counts twice** | 0.74 to 0.96 s, and one 1.13 s | 0.95 to 1.47 s | 6 of 9 |

- **The clients, not the election, set the first pause.** They remembered the lost nodes as near, and dialed each for 200 ms, then any distant one. A client now probes again, and
  starts with the nearest node that answers.
- **Three margins together hid a gain of 10 ms.** The leader deducted four timer delays from each round trip, although its shortest one proves less. A moment of noise then undid up to 20 times
  as much observed time. A leader 10 ms from its clients also cost more than the rule assumed: about 64 against 45 ms of private p99.

In the last run, the medians were 32 and 176 ms 30 s after the region returned, as they had been with all leaders there. The three companies that had not moved were no slower than before.

The pause is now near what this design allows on these machines. Elections ended after 0.41 to 0.83 s. In the first run, a new leader's first commit took another 0.13 to 0.19 s, and the backlog follows. A
handoff then needs at least one whole round, whose median without that region is 0.31 to 0.34 s. A pause of 1 s for handoffs would need an election timeout near TCP's retransmission timeout.
