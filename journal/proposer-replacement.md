# Replacing a dead, slow or censoring proposer

## Problem

A failed proposer may pause handoffs for 1.5 s. One that stays just under the timeout must go too, or every handoff takes that long. Yet a loaded machine,
80 ms round trips, a local failover or a lying origin must not replace an honest proposer. The rules are in `docs/global-ordering.md`.

## Rejected by reasoning

| Option | Why not |
|---|---|
| Derive the timeout from past decision times | The proposer controls them, and can raise them step by step. Heartbeats measure round trips and commit latency without it. |
| Time a batch until it is *proposed* | A proposer can be prompt toward five honest companies and late toward two, while two liars withhold their votes. Only two would complain. |
| Restart an origin's timer whenever one of its batches is taken | A proposer that delays every block by 600 ms would never be late. Only a whole fair share restarts it. |
| Forward a batch at half the timeout | An origin that hides its batches from the proposer would make each wait 325 ms, and the slow-proposer rule would then blame the proposer. Batches are forwarded after 40 ms + L, and lateness counts from there. |
| A token bucket for quotas at each voter | A new leader starts with a full bucket, and would expect batches that the proposer rightly holds back. Voters and proposer keep the same virtual time, and only the proposer grants the burst. |
| Double the timeout in each failed view | f faulty proposers in a row say nothing about the network. Back-off starts after f + 1 views, and stops at four times. |

## Measured

Longest pause of an honest company's handoffs, one run each. Other jobs shared the 32 cores throughout (load average 35 to 90), which raises L and so every limit.

| Fault | Cluster and writes a second | Pause |
|---|---|---|
| The proposer's company is killed | 9 x 5, 44,000 | 566 ms |
| It is frozen | 9 x 5, 44,000 | 799 ms |
| Only its leader is killed | 9 x 3, 11,000 | 66 ms, no view change |
| It is frozen, at 80 ms round trips | 9 x 3, 11,000 | 961 ms |
| The first two proposers equivocate | 9 x 5, 44,000 | 86 ms |
| They replay, or flood | 9 x 5, 44,000 | 76 ms, 66 ms; no view change |
| They withhold | 9 x 5, 44,000 | 311 ms, 283 ms; no view change |
| They are silent | 9 x 5, 44,000 | 836 ms |
| They censor | 9 x 5, 44,000 | 1,829 ms, for the victims |
| They are slow | 9 x 5, 44,000 | 2,141 ms |

Two faulty proposers in a row that send heartbeats cost two timeouts, which is over 1.5 s; see the last section. No healthy run had a complaint, including 30 s at 80 ms round trips.

## What went wrong

- The base timeout began as 750 ms. Two censors in a row then paused their victims for 1,643 ms on one node a company; at 650 ms it was 1,556 ms (`fastbft`, a busier machine).
- The silence limit first included all of L. At 80 ms round trips a frozen proposer cost 1,514 ms. Heartbeats keep arriving whatever the round trip, so it now includes L/4.
  With the lower base timeout and a less busy machine, that gave the 961 ms above.
- A company skipped signing a slot whose certificate it already had. With two equivocators, 2 runs of 3 stalled for 700 ms or more: a slow honest company got the
  liars' signatures and never signed, while the liars' victims needed exactly that signature, and waited for a retransmission. Every company now signs every slot unless it is
  a window behind. The next 3 runs paused at most 107 ms.

## Two faulty proposers in a row

They cost up to three timeouts, not two: the second had one for its view change and another for the batches that it inherited. The 650 ms
allow for a local failover, which a proposer that has just been handed overdue work need not get, since skipping it costs one more view change.
It now has 300 ms + 2L for both together. That applies to f - 1 views in a row, counted from the last view that lasted two timeouts. Counting views
since the last certificate would not do: a censor produces certificates, and so does an honest proposer of an overloaded consortium, which would be replaced again and again.

Highest latency of an honest company's handoff in virtual time, 9 companies, 10 ms commits, `pbft` (`fastbft` is within 25 ms):

| Both proposers | Before | After |
|---|---|---|
| censor | 1,568 ms | 1,196 ms |
| have wrong clocks | 1,526 ms | 1,171 ms |
| censor and are slow | 2,133 ms | 1,186 ms |
| are slow | the second was not replaced within 4 s | 1,041 ms |

On 9 x 5 nodes at 44,000 writes a second, on a shared machine, two censors then paused their victims for 1,253 ms and two slow proposers for 714 ms, in one run each.

## Timing the turnaround instead

All of the above timed a batch until its *decision*, with a capped timeout. At 0.1% loss between continents a decision took longer than the cap,
every view failed, and each view change sent the same blocks again. The timers now follow Prime's idea of timing only what the proposer alone must do.
The objection in the first table, that a proposer can be prompt toward five companies only, went away: a vote carries the proposer's signature, so
every vote relays the proposal.

| Old rule | Its fault | New rule |
|---|---|---|
| Voters forward a late batch to the proposer | Seven copies on the links that were already slow | A batch is timed from n - f acknowledgements, and the proposer fetches it once |
| A complaint is permanent | Three unrelated timeouts, minutes apart, changed the view | Suspicion is a flag in the heartbeat, and f + 1 must be up at once |
| Doubling, capped at four times | No view change ended on a slow enough network. Without the cap, two liars and an outage left a faulty proposer 2,048 times the base | No cap; the level is the lesser of two (`timeout_levels.go`) |
| Steps over 400 ms apart are a pause of the process, and restart the timers | A sender that kept the agent busy was never suspected | No such rule. A paused company raises a flag and lowers it again |
| A shorter timeout for a successor | A special case | One timeout covers the view change and the inherited batches |

What went wrong on the way:

- The turnaround first restarted when a view became active. Two proposers that were slow and censored then cost 1,088 ms in virtual time, over the target of 1 s.
- With commits of a minute, views failed even once the timeout had reached 21 minutes. Every block was older than the 10 s clock tolerance when it left
  its proposer. A block's age is now taken when its proposal arrives, and the tolerance grows with the timeout. Reading that code also showed that
  retransmission was switched off for as long as commits took over a few seconds.
- A full window must excuse the proposer, but a censor can keep it full. So it excuses only the lack of a block, not a block that omits the batch.
- An engine whose view grows with each block restarted the timers all the time, and its victim finished 0 of 300 writes. The timers now follow a separate count of replacements.
- A company that is fetching a batch did not judge the proposer at all. A censor could keep most voters fetching, so that too excuses only the lack of a block.

The longest pause of an honest company's handoffs when two proposers in a row fail, on 9 x 5 nodes on one idle 32-core machine at 44,000 writes a second, in three runs:

| Both proposers | Pause, ms |
|---|---|
| are killed | 361, 389, 383 |
| censor | 713, 746, 747 |
| are slow | 341, 722, 701 |
| send costly messages | 848, 705, 755; the p99 afterwards was 76 to 106 ms |

At 900,000 writes a second offered for 20 s, 528,000 to 565,000 committed, with no view change or election. The longest pause was 1.6 to 2.0 s.

## How the limits grow and shrink

The timeout and the threshold for `persistently slow` both double each time that f + 1 different proposers have failed, so a view change ends on any network, and f companies cannot raise the limits.
After f + 1 views without a certificate, the timeout also grows fourfold in each of the next two views. While more than f companies have saturated
links, the limits are four times as long, and no timer runs while no quorum is connected. They halve after every four timeouts in which certificates arrive. When a company returns after an outage, they go back to their values from before it.

## Many faulty proposers between continents

With ten of 31 voters faulty and the first four proposers among them, the first took a whole timeout of six round trips to be found silent, and each further one a view. Longest pause in virtual time, in ms
([the benchmark](many-voters.md)); the later columns include the pacing, which by itself added 35 ms to the first row:

| The four proposers | Before | Shorter limit for `down`, also by acknowledgements | And omitted turns |
|---|---|---|---|
| are killed | 2,342 | | 1,125 |
| are silent | 2,396 | | 1,325 |
| hide their batches and votes | 6,401 | | 1,496 |
| are slow | 2,257, with a median of 4.1 s after 8 s | 1,967 | 1,496, and then a median of 509 |
| send everything but engine messages | | | 6,731 |

- **Silence needs no six round trips,** since frames arrive continuously. Its limit has two.
- **A slow or hiding member answers heartbeats, but acknowledges late.** A company judges that only by its own batches, which nobody else can withhold, and not on a saturated link.
- **A complaint omits the turns** of members that are down by half of that limit. One honest member and the liars could thus keep honest proposers from their turns, so nothing is omitted after a proposer that has failed before.

The last row remains: a liar that shows nothing before its turn costs a timeout, 1.5 s. Only the [shuffled order](proposer-order.md) makes four of them in a row unlikely.

On real processes, with 13 voters, those round trips and 1,000 handoffs a second, killing four companies with the proposer paused the others for 0.9 s, in one run. A planned move of one company's leader raised the worst p99 of its 3 s from about 470 to 643 ms.

## Half a timeout for a successor

A successor's work is known and due when its view starts. The first f - 2 after a certificate now get half of the timeout to start the view and to order the batches that they inherit.
Later ones get all of it, because the network may be the cause. Longest pause in virtual time between continents, with four proposers in a row that send everything but engine messages:

| Voters | Before | After |
|---|---|---|
| 13 | 4.5 s | 3.7 s |
| 31, of which six more are down | 6.9 s | 4.6 s |

Equivocating and hiding proposers cost what they did. With f - 1 successors, the nine companies of a default consortium would skip an honest one after 150 ms on a busy machine, so they keep the whole timeout.
The target of 2 s is still missed: each liar costs a view change and at least three round trips.
