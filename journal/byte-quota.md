# The byte quota

## Problem

The byte quota was 195 kB/s, and did not apply to a batch that all n companies held. So the rate that users saw depended on an exception. One slow or stopped
company ended it: a discharge of 20,000 handoffs took 12.7 s instead of 1.2. And the exception needed a round of confirmations, whose omission for small batches raised
the healthy median from 15 to 200 ms above 1,400 handoffs a second. Urgent batches, a quota for their waivers, and a second budget of relays were patches on top.

## Who carries a byte

L is the rate at which a voter can send to all others together, and B the quota.

| Traffic | An honest voter sends | It receives |
|---|---|---|
| Batches from their origins | (n - 1) B | (n - 1) B |
| f origins each leave out f honest voters, which fetch from the n - 2f holders | f² B / (n - 2f), which is under f B | The same bytes, from other senders |
| Proposals | References only | |
| Participants' batches | Part of its own B | |

So B = L / (n - 1 + f): 3.1 MB/s among 4 voters, 1.25 among 9 and 0.31 among 31, at 100 Mbit/s. A relay spends half, which is 325 batches of 480 bytes a second among 31 voters, or 6,800 for 21 relays.
Votes and catch-ups are outside the formula. They fit because only the worst case needs the term f, and no voter is at its quota all the time.

## Options

| Option | Verdict |
|---|---|
| Only raise the quota, and pay it before ordering, whoever holds the batch | 4 MiB would wait 3.1 s among nine healthy voters, with every approval behind it. |
| Keep the confirmations, and count only connected voters | A slow one still lowers the rate, and the rate of flooders stays unlimited while all acknowledge. |
| **Charge bytes like cost, after ordering, and keep a separate fetch delay** | Chosen. A batch takes the longer of its two times from one meter, so restarts, admission and relays need no second path. |

The fetch delay is no quota, so the proposer alone ends it once no responsive voter lacks the batch. Voters accept that from n - f acknowledgements, where the slot timer starts. A faulty proposer can
thus stall a slot for up to a timeout, which it could already do by withholding a proposal from f voters.

## What the flooders' test found

f flooders send 4 MB batches, leave out f honest voters, serve nobody and do not vote. The figure is the part of L that a left-out voter downloads, in virtual time. The formula predicts 0.20 among 9 voters and 0.25 among 31.

| Fault | Effect | Fix |
|---|---|---|
| The first f requests had a short timeout, so honest holders were hedged too | f + 1 copies of each batch; up to 1.36 among 9 | A holder that has relayed before gets the whole time, and hedges take at most a quarter of L. |
| The whole pool of a flooder was fetched at once | 0.70 for the first 4 s among 9, with small batches | Twice the origin's quota; then 0.43. |
| Every retransmission to a holder moved its open requests to another | Up to 0.94 among 9, and 1.0 for good among 31 | The request is repeated to the same holder. |
| All requests went to the nearest holder | By the formula, f² B on one uplink; not measured | The choice counts what a holder was asked for. |

With all fixes, the busiest of 9 voters uses about 0.3 of L after the first 6 s, and the honest handoffs take at most 87 ms instead of 77. Among 31 voters with ten flooders, periods of 3 s range from 0.05 to 0.9, because ten
batches of 4 MB arrive together, and handoffs take at most 120 ms. With an eighth of L for hedges, one took 1.1 s while the liars were being found.

## Measured

| Default limits | Before | After |
|---|---|---|
| 4 x 1 real nodes, median at 2,000 handoffs a second | About 200 ms | 32 ms, against 29 with raised limits |
| The same, a discharge of 20,000: healthy, one company at 1 Mbit/s, one down | 1.2, 12.7, 4 to 10 s | 1.2, 1.2, 1.3 s |
| 9 x 3 nodes on 32 cores, 88,000 writes a second for 10 s, three runs: handoff p99. The later commit has other changes too. | 311 to 326 ms | 58 to 78 ms |
| The same at 44,000, while two companies send requests of 4 MiB | 606 to 651 ms | 549 to 688 ms |
| Nine voters in virtual time, 4,000 a second, p99: healthy, two down, two slow, two flooding | | 79, 79, 79, 164 ms |
| The same, the discharge | | 1.3, 1.3, 2.0, 1.3 s |

## What it costs

The fetch delay first assumed that one link carries 2 B, but the link rate guarantees only L / (n - 1). An independent check found a stall of 1.17 s under a true rate. A batch now waits half as long again, which delays
no later batch: two requests of 10,000 handoffs, one after the other, take 3.5 s beside two slow voters.

If the stated rate is far too high, liars can stall a slot for a transfer and cause a view change: 1.8 to 2.1 s for 800 kB on links of 450 kB/s, where the old quota hid it. By calculation, hiding it again needs a delay of 2.5 times, and then that discharge takes over 5 s.
Fetches use the four bulk connections of a long link, so packet loss without BBR can have that effect. It was not measured on real links.
