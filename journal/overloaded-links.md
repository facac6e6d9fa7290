# Links that carry less than the load

## Problem

Two slow simulator seeds had missed their limit of 30 s, and in the sandbox one company lagged by 18 to 28 s on links of 20 kB/s. Neither had a known cause.

## Seed 205469

Logging every frame on 1c29adf showed three causes. The seed has links of 5 kB/s.

- **Honest proposers timed out** because a restarted company, whose vote was needed, got most batches three times. Batches shared frames of 16 KiB, so none could be acknowledged for
  seconds. The moment that the link was idle again, the origin took them for lost, since it counted from their creation. Meanwhile the recipient had asked others for them.
- **Epoch 1 waited 12 s** for a newcomer, which fetched 57 kB as one chunk from one source while three links were idle.
- **Each epoch began with the equivocator,** because evidence was part of the epoch's state.

Seed 2455 was not replayed, since its commit was not recorded.

## The lag

The experiment runs nine real agents in virtual time, with 160 ms round trips and 4,000 handoffs a second from uneven origins. After 2 s every link drops to a random rate
between 18 and 22 kB/s, for 50 s. The earlier tests had equal links, which hid the fault. The quorum advances with the seventh fastest link of each origin, so the members behind the
slowest two fall behind without limit. Once a slot was certified, the origin skipped its batches. The member then fetched all of the slot's entries, also those that it had, in chunks of 8,192
and on an eighth of each link. Each timeout asked three more sources.

Each row adds to those above it. One run each, with `pbft`:

| Change | Handoffs a second | View changes | Longest pause of a company | Largest lag |
|---|---|---|---|---|
| Before | 1,137 | 0 | 14 s | 23 s |
| Short queues, requested data first, smaller chunks, fewer retransmissions | 557 | 8 | 19 s | 38 s |
| An origin releases each batch to all links together | 1,035 | 0 | 8 s | 36 s |
| A chunk size for each source; longer limits for the proposer while many are congested | 1,063 | 2 | 25 s | 28 s |
| No fetch while the origin still delivers; fewer certificates for a late proposer | 1,189 | 0 | 1.6 s | 1.3 s |
| No new batches to a member that has requests waiting | 1,188 | 0 | 1.1 s | 0.7 s |

The obvious fixes made it worse at first. The proposer is usually among the slowest two of some origin, so it fell behind and was replaced, and view changes then filled the links.
Every member also sent a late proposer a certificate for each slot, which took a sixth of its links and made it later.

With equal origins, one member still lagged by 23 s: a second's delay at the onset had put it 16 slots behind, from where it fetched entries and never returned. Members now stay with
batches for a whole window while many are congested, and that lag is 1.1 s. On links of 9 to 11 kB/s, five view changes and pauses of 16 to 32 s became none and 3.6 s.

Two rules first depended on *any* member reporting congestion, which would have let one liar slow the others' recovery. They now need f + 1. Counting relayed batches against an origin's own
queue delayed honest handoffs by 2 s under selective senders, so that applies only on saturated links.

**What remains.** A company that is disconnected for 5 s during this overload applies slots steadily afterwards, but was 22 s behind after 35 s. Entries and their proofs are larger than batches,
and control messages take a third of its links. Slowing the others further would give a liar the same power.

## Real connections

The model's links have one visible queue. In the sandbox, with nine companies offering 2,160 handoffs a second on links cut to 20 kB/s for 30 s, the rate still decayed, with pauses of 10 s. Three causes were missing from the model:

- Up to 36 kB waited below the link's queue, where the origin's pacing did not see it. Bytes in flight beyond the path's needs now count as queued.
- Inflated round trips let the proposer order batches that few had received. It proposes none early during congestion.
- The fault shares the rate between connections, as a router with a queue for each flow does. Control packets then show no delay, and everything was still sent twice. Payload that stays late now ends the copies.

Without added delay, the longest pause is now 3 s, at about 950 handoffs a second. With 160 ms round trips, 342f113 committed about 400 a second and this code 800, in one run each. Most of the first 12 s still go to bytes that were sent in
the second before the cut was noticed. The first two changes cost the model 6% of its rate.

## More seeds

On that code, 9 of 24,500 slow seeds missed the limit.

- Five were a new fault. The fetch timeout scaled the last response time by the number of entries, and one large configuration entry made it over 28 s.
- In four, a view change of nine companies needed 16 kB on one link after the other, or over 3 s. The links were idle otherwise, so the round trips did not show it, and a timeout that doubles every third
  view needed seven views. After f + 1 views without a certificate it now grows fourfold in each of two views.

On 057be32, seeds 200,000 to 219,999 all pass, including those nine. The slowest needs 26 s, with ten companies on links of 5 kB/s.

Letting the link's window grow 3 s after excessive loss, instead of 10 s, seemed to shorten the recovery after an overload. It raised the loss behind a small buffer from under 25% to 39% in the model, and was dropped.

## Large batches

Fetching a large batch in chunks from several holders was rejected. Its signature covers one flat hash, so a lying holder could spoil the whole without being identified. The real cost was that each lying holder got a
full transfer time before the next was asked. The first f now share half of one, so an honest holder delivers before the origin's byte quota has covered the batch. With 800 kB on links of 450 kB/s, other handoffs took up to 1.6 s before, and under 1.1 s now.

## Quota debts after a restart

A restarted proposer had empty meters. It ordered a batch that the voters refused, and all later slots waited until it was replaced. Storing the meters would add to every commit. Instead each member
sends the debts that exceed a second with its first heartbeat, and the recipient takes the highest that f + 1 report.
