# Reads that made the ledger grow

## Problem

The shared time is the time of the last block, so it stands still in an idle consortium. Reads that needed a later time had an empty batch
certified, which appends a permanent entry at every company. With a read-only token, 100 first pages of a list of 1,200 containers added over
100 entries. A search for the senders of empty batches found these:

| Read | Before | Now |
|---|---|---|
| First page of a list of over 1,000 items | A batch for each read | None, unless an expiry has passed |
| DCSA query with a start time | A batch for each page | None |
| An overdue offer, on a node whose clock is ahead | Two batches for each read | Two for each span of the clock's lead, or each 10 minutes |
| History receipt with a table over 20 s old | A batch and every company's claim | The same, but only for a `write` credential |
| History receipt during an outage | A queued batch every 5 s | One for the outage |
| An overdue offer, request or correction | One batch for each expiry | The same |
| The first receipt that covers a new entry | One point, or one anchor | For a read token, only after 11 s without a point |

The last two rows finish the work of a write. Their number depends on the writes, and a repeated read adds nothing.

## Lists

All pages show the state and the shared time of the first page, which must therefore know whether any later item is overdue.

| Option | Result |
|---|---|
| Examine the next 1,000 items, and advance the time if there are more | The bug: every real fleet has more. |
| Advance the time only if it is over 1 s old | A poller still adds 86,400 entries a day, and an offer that expired within that second is listed. |
| Judge a later page by a later time | Wrong, because its offer may have been accepted since the first page. |
| Let the leader advance the time at each expiry | Entries for expiries that nobody reads, and a read just after an expiry needs the scan anyway. |
| **Scan the rows of offers and requests** | Exact. It reads no container, and ends once other writes have advanced the shared time. |

The cost is one sequential scan of the stored offers, expired ones included, for the first page of a longer list in an idle consortium.
With 100,000 open offers, three first pages took 30 to 63 ms.

## The DCSA feed

A poller starts its next period at the time of its last poll, so no event with an earlier commit time may appear later. That needs no new block,
only the knowledge that no block is in flight. It is Raft's read index, between companies.

Each heartbeat now says whether its sender knows of an unapplied slot. A heartbeat that follows the echo of our own was sent after ours, so no two clocks are
compared. Once the proposer and n - f companies in our view have reported no slot beyond our applied one, the consortium was idle at that time.
Without the proposer, that time counts 10 s earlier, since the voters refuse an older block. A follower asks its leader. In a busy consortium,
the shared time passes first.

An idle poll now waits for two heartbeat intervals of 200 ms instead of one round of consensus, so only the last page of a query waits.
The guarantee is weaker against a dishonest proposer: it can date its next block up to 10 s back, before a poll that was already answered.
The empty batch gave up after two attempts against such a proposer too. A poller that uses the cursor or the last event's time is not affected.

| Against such a proposer | Result |
|---|---|
| Always count the idle time 10 s earlier | Sound, but every poll of an idle consortium takes over 10 s. |
| Voters refuse a block from before their last idle heartbeat | A proposer whose clock is a second behind is then replaced, so the tolerance for clocks is lost. |
| Start each query 10 s earlier | It returns events that the standard's filter excludes. |
| Date an event by its arrival | The nodes disagree, and so does one node after a replay. |
| **State the shared time in `Nerova-Complete-Until`** | Chosen. No block lowers it, so it needs no clock and no honest proposer. A poller that ignores it stays exposed. |

With nine companies of one node on a shared machine, five idle polls took 0.43 to 0.58 s and added no entry. With the proposer paused, two took
10.4 s each, because an idle consortium does not replace it.

Our first heartbeat carried the highest slot as a number. With those one or two more bytes, a company fell over 2 s behind in the simulated test of
unequal 20 kB/s links, so that test has almost no margin. One flag suffices, and with all flags in one byte, a heartbeat is four bytes shorter than before.

We did not use this for expiries. A proposer with a slow clock could then accept an offer that a reader has seen as expired.

## History receipts

A receipt is complete up to a time that n - f companies have signed, and they sign through the shared chain. A later time cannot be had without
entries, so it needs a `write` credential, as the anchor of a private receipt does.

We first thought that the writes bound the other requests. But under continuous writes, a polling reader opened a point each second instead of
each 10 s, with about four batches for each: three receipts sent 11.

| Option | Result |
|---|---|
| A rate limit for each node | The nodes and companies multiply it. |
| The voters always open a point after the last write | No read writes, but each burst of writes costs a point that nobody may need. |
| **A read token requests a point only after 11 s without one** | Continuous writes leave it none to request. It waits up to 12 s for a new entry. |

A non-voting member cannot send a batch, so the voters take the second option while the consortium has one, half a second apart.
Such a member also loses the certified table in a restart. It hashes its current table, and keeps that if the digest is the certified one.
