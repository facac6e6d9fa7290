# Atomic requests

## Problem

A carrier handed over 4,953 containers, of which three were on hold. 4,950 moved, and undoing that took 9,900 entries from both parties.

## Where the group is recorded

A receipt, a history and a feed need one entry for each container. An audit and a company that catches up have only the entries, so those must show the group.

| Option | Result |
|---|---|
| One transaction with all operations | It exceeds a payload's 64 KiB, and each receipt would hold the whole vessel |
| A flag or a list of ranges in the batch | It changes the batch, the slot header, three log records, the outbox and both verifiers, and needs new apply rules. The origin would have to keep it through a restore and a change of the rule version |
| A header transaction before the group | It shifts every offset in a request. Older rules would reject only the header, and commit the others separately |
| A flag in each payload that links it to the next | The last one has no flag, so a group that lost its first members would commit |
| **An index and a count in each custody payload** | Chosen. It adds 4 to 7 bytes |

The request's digest, deferred requests, request lists, restores, attachments and rebuilt blocks then carry the group without a change. Versions 1 to 3 reject
each member as malformed. One committed entry proves that its whole range has committed. The price is that only custody operations can be grouped. Private records have `update`.

## The rule

A group is a maximal run in one batch whose positions have one count and consecutive indexes. It executes once, on a write buffer, and continues after a rejection,
so each obstacle gets its own code. The buffer is applied only if the run is complete and nothing was rejected.

- A request is never divided among batches, and a slot takes a batch whole or not at all. Neither a proposer nor a relay can divide a signed batch.
- Taking "the next count transactions" was simpler. But a client that sends a raw payload with a large count could then abort other clients' requests in its batch.
- The position precedes all other fields, so a member that is otherwise malformed still aborts its group.
- A dry run before the real one would have doubled the cost that a quota pays for.

The lane's cache of agreements assumed that a committed handoff's rows stay. After an abort it would have forked the ledger between a node with a warm cache and a restarted one.
Our first test of that passed without the fix, because only a pair's second handoff fills the cache.

A handoff that becomes an offer counts as committed. Forcing `immediate`, as for a booking with its handoff, would leave no way to offer a whole vessel.

## Measurements

`BenchmarkVesselHandoffs` executes requests of 5,000 handoffs. A handoff took 1,451, 1,293 and 1,300 ns alone, and 1,707, 1,808 and 1,584 ns in a group.

Through the command line, on four companies of one node and a busy machine, 5,000 past handoffs with encrypted details took 166 and 185 ms as an ordinary
request, and 166, 153 and 197 ms as an atomic one. With three on hold, the rejection took 188 ms.

A participant's request has at most 128 KiB, which 5,000 handoffs with details exceed. Relays enforce that limit, so raising it needs no rule version.
