# Weaving without reserved positions

## Problem

CAPER gives a cross-application transaction its position in the origin's ledger when the origin initiates it: the
transaction carries the hash of the origin's previous transaction. Every later internal transaction then depends on
an entry that the other companies have not decided. If three companies are unreachable for an hour, the origin must
either stop its private writes or later rewrite its chain. P7 forbids the first and P4 the second.

## Options

These were compared on paper; only the last was built.

1. **Reserve a position, fill it later.** Private entries go on, but no private root exists above the hole, so no
   anchor and no private proof can be made during an outage. A reader would see a prefix with holes (P6).
2. **Order the company ledger by time.** Needs no record, but two nodes that learn a decision at different moments
   disagree about what a private condition on a container's holder saw.
3. **A weave record in the company log.** The decided block enters the ledger where that record commits. All nodes of
   the company execute the same interleaving, and nothing waits.

## Choice

Option 3. It costs one local commit for each slot, which shares its sync with whatever else is in flight.

A wrong first idea was to number every entry of the company ledger, shared ones too, in one sequence. A read by
position would then need a search or a second index that grows with history. `<company>:N` instead counts the private
chain alone, in which a weave marker stands for a range of shared entries. A read by position is one lookup, and the
position is also the leaf index that a proof needs. The price is that a watch of the whole company ledger that starts
from a `shared:` position needs one binary search over the markers.

## Batches are formed by apply

The leader could build a batch and log its bytes. But whether a request is a duplicate is known only at apply, and
the anchor needs the private root at an agreed index. Forming the batch at apply, from the shared requests of one log
entry, gives both for free, needs no fencing, and logs the payload once. A successor derives the same bytes.

## The cap on weaves stalled the busiest companies

With 1.2 million writes a second offered, the four largest companies completed no handoff for up to 18 s. We suspected quotas, fair shares, pool limits,
resends and the SDK's stream. A trace of each agent's applied slot and record latency showed none of those. A loaded company's record took 300 to 550 ms,
behind three log entries of private writes, and at most 8,192 transactions could be in unapplied weaves. That is one or two blocks for each round trip
through its own log. It applied 3 to 6 slots a second while the others decided 15, and a company answers its own handoffs only once it has applied them.
A company that catches up under load with slow commits has the same limit, which fits the 16 to 19 s in `independent-check.md`; that run was not repeated.

| Option | Why not |
|---|---|
| A larger fixed cap | It delays private writes in every catch-up (`scale.md`). |
| Fewer private bytes in an entry while weaves wait | On a slow disk it throttles private writes and still leaves the weaves behind. |
| A cap that follows the private entries applied | It does nothing for a slow disk, and shows the agent a private count. |
| A cap that follows the record latency | The weaves are part of that latency, so on a slow CPU it raises itself to its bound. |

The cap is now one transaction for each 3 µs of the last record's latency *without* the time that apply spent on slots, between 8,192 and 65,536.

| Three generators of 400,000 a second for 11 s, shared machine, one run each | Before | After |
|---|---|---|
| Longest pause of a company's handoffs | 17.8 s | 1.1 s |
| Most slots between the first and the last company, after the containers were loaded | 85 | 35 |
| Complaints about the proposer | 6 | 0 |

The second run also had the changes of `handoff-path.md` and others to apply and the generator. In virtual time, with the cap as the only difference, a company
with 400 ms commits is 124,000 entries behind after 4 s at 40,000 a second with the fixed cap, and under 20,000 with the new one.
