# Ordering over real links

## Problem

Nine companies on three continents, with packets of 1,500 bytes and CUBIC, stopped committing handoffs at 0.1% loss. A batch crossed a link from its origin,
again inside the proposal, and again with each retransmission and view. Votes and heartbeats waited behind those bytes. Separately, one company could
halt all others with messages that were cheap to send and costly to process. `proposer-replacement.md` covers the timers.

## Where the digests go

| Option | Verdict |
|---|---|
| Engines sign and store a list of batch digests | It changes a signed and a stored format. Old epochs would need the old path too, and undecided slots of 0.1.0 a migration. |
| Availability certificates, as in Narwhal | Seven acknowledgements prove only five honest holders, and seven must execute. In a model, one 4 MiB batch still stalled everybody for 5.9 s, and every handoff took 603 ms instead of 465. |
| **Keep the block and its digest, and send it by reference** | No stored or signed byte changes, so it works under both rule versions, and 0.1.0's votes stay valid. An outline cannot be verified until it is complete, so the store keeps one for each sender. |

A reference has 16 bytes of digest, which cover the batch's signature. A collision costs 2^64 signatures and only delays one block, since the block's own
digest decides. The reference includes the size, so a fetch timeout can allow for it, and an oversized block is refused before anything is fetched.

Acknowledgements were first planned as a number and a running hash for each origin. But companies that restart have no common starting point for such
a hash, and an additive one can be forged by the origin. Each batch is therefore acknowledged by its reference.

## Batches that everybody holds

A burst of 800 kB takes 4 s at the default byte quota, although nobody needs to fetch it once all nine companies hold it. Exempting it has a catch: two liars
can acknowledge it to the proposer alone, and voters cannot tell that from a faulty proposer. Letting voters exempt at seven would let a faulty proposer
stall everybody for as long as it likes. Signed acknowledgements would settle it, for nine more signatures on each batch. The first version accepted one view change,
and then switched the exemption off for ten minutes. In 120 random schedules of two selective senders, a quarter had a view change, with pauses of about 2 s, and three had a second one.
Now each member tells the others when it has counted all nine, and the proposer waits for seven such confirmations. That costs a burst one more message delay. The same
schedules then had no view change, and one had a handoff over 1 s: 2.7 s, at a company that had missed a decision and was fetching it.

## What went wrong

- Early proposals were first limited only by the byte quota's rate. On links of 50 kB/s, a quarter of that quota, the proposer ordered four seconds of link time
  before the first acknowledgement was overdue, and its successor did the same and was replaced. The limit is now on outstanding bytes, and a batch whose
  acknowledgements are already overdue is never proposed early.
- On those links the proposer started 45 slots a second, since its own links were idle. Control messages took 18 of the 50 kB/s, and 1,130 of a possible 1,875
  handoffs a second committed. Heartbeats now report congestion: 9 slots a second, 4.5 kB/s, and 1,550 handoffs.
- On links of 5 kB/s in the simulator, a lost batch was not sent again while relayed data was queued, but every acknowledgement was, five times a second. That filled the
  link for good. Each class now has its own test for being idle.
- On the same links, `fastbft`'s reports took 63 kB, because each of 41 claims repeated the proof of its view, which itself lists every slot. Repeated proofs are now abbreviated.
- With the sandbox's bandwidth fault at 20 kB/s, shared writes stopped. The fault let each connection write one small message for each packet of the others, which TCP does not do. Corrected,
  it commits about 700 handoffs a second, and 400 at 10 kB/s.
- A review found three ways for one faulty origin to make voters refuse an honest proposer's block: a skipped batch that only voters charged, two variants whose acknowledgements the proposer
  added up, and a costly batch shown early to the proposer. All broke one rule, that voters must be at least as generous as any honest proposer. So did the voters' threshold of f + 1 among four companies.
- A company that voted while far behind kept every block, because it released them only up to its own decided slot.

## Costly messages

Each known message got its cheap check: a repeated proposal returns before the host is asked, a batch is verified only if it is needed or proves an equivocation, and a claim's
proof must hold a signature. But the new messages have costly forms too. In `BenchmarkCostlyMessages`, 41 kB of acknowledgements and a new incarnation take 1.5 ms.
So the general defence is to measure. The runner gives each company a turn of 1 ms, and delays one that has used more than an eighth of the time. It does not suspend it,
since on an overloaded machine an honest company can get there too. One frame is charged 50 ms at most, or a pause of the process would silence its sender for eight times as long.

## Spare capacity

Equal shares of each block did not protect handoffs from a bulk load: 64 decided blocks could wait for execution ahead of them. The proposer now limits each origin's
cost in uncertified slots, and scales that limit by the target over the measured time from decision to certificate. The first version put the whole limit into one block, so
execution idled while the next was ordered, and reached 78 to 87% of its rate. A block now takes half.

## Measured

Nine companies of one node with 4 cores, round trips of 80, 160 and 180 ms, 100 Mbit/s, packets of 1,500 bytes, CUBIC, `pbft`, 44,000 writes a second, default quotas. One run each, of
20 to 100 s. The figure is the worst company's handoff p99 in each 10 s window. The transport's copies (`transport.md`) were on, so the runs at 0.5% loss measure both changes together.

| Case | Result |
|---|---|
| No loss | 485, 453, 451 ms |
| 0.5% loss | 455, 442, 451, 442 ms; no view change |
| With two silent companies | 631, 594, 635 ms |
| With two bursts of 10,000 | Each ended within 1.2 s; the other companies had at most 561 ms |
| The first two proposers withhold and send costly messages | 2,081 ms until both were replaced, then 614 ms; the status named both |
| No loss, 440,000 a second, ten times the quotas | 680, 479, 483 ms; private writes stalled in the first window too |
| A site cut off for 60 s | 110,000 waiting handoffs drained about 3 s after the heal; then 432 ms |
| 1 Mbit/s from each node to each other site | About 1,400 handoffs a second and no view change, but pauses of up to 7 s; 100,000 drained within 5 s of the recovery |

On 9 x 5 nodes of 4 cores, otherwise the same:

| Case | Result |
|---|---|
| 60 s without loss, then 120 s at 0.5% | 451 to 492 ms in 13 of 18 windows, and no view change. In each of the other five a company transferred its leadership, and its own p99 was 0.9 to 2.9 s |
| Three bursts of 10,000 at 0.5% loss | Each ended within 1.7 s; the six other companies had at most 481 ms |
| Two companies withhold and flood, at 0.5% loss | 635, 725, 614 ms |
| A site cut off for 60 s, at 0.5% loss | 447 ms again about 5 s after the heal |
| All 45 processes killed and started | Handoffs paused for 2.3 s |

The first such restart, without delays, paused six companies for under 2 s but the three largest for up to 12 s. We suspected the byte quota. The cause was in the nodes'
admission: they charged every batch of the replayed log to the company's quota again, and refused new writes until that was paid.

## The bandwidth of a link

Suppose that the consortium commits 4,000 handoffs a second across three continents. A link from one company to another then carries the first
company's batches and its control messages. These rates were measured on 9 x 5 nodes with `pbft` and round trips of 80 to 180 ms:

| The sender | Its batches | Control messages | Both, with the second copy on a long link |
|---|---|---|---|
| Sends 120 handoffs a second | 16 kB/s | 36 kB/s | 105 kB/s |
| Sends 360 handoffs a second | 37 kB/s | 36 kB/s | 147 kB/s |
| Sends 1,000 a second, and is the proposer | 136 kB/s together | | 273 kB/s |

At 100 Mbit/s between those continents, a handoff's p99 was 450 to 490 ms, with or without 0.5% packet loss, and 610 to 730 ms with two lying companies.
When a company changes its leader, its own handoffs pause for 1 to 3 s there, because the new leader must connect to the others.

On links that are too slow for its load, an origin releases each batch to all companies together, and sends what a company has requested first, so that none falls ever
further behind. A company that is disconnected during the overload catches up only as fast as its links allow.
