# The order of proposers

## Problem

The proposer of a view was the member at index view mod n. With 31 voters, ten that are adjacent in the configuration, such as a group that joined together, could fail ten views in a row.
Between continents each costs about 1.5 s.

## Options

| Option | Result |
|---|---|
| Map each view to a shuffled member | A stored vote or a `fastbft` claim holds the signature of its view's proposer, so the mapping could change only with an epoch, under a new rule version. |
| Seed the order with the configuration's hash | One member can try keys until ten turns in a row belong to its group. That takes at most C(31, 10) = 44 million attempts. |
| Seed it with the last certified root | The faulty proposer selects that root, through the time of its block. |
| A common coin | It needs threshold keys, which the members do not have. |
| **Keep view mod n, and omit views** | Chosen. Turn t has the view t * n + order[t mod n]. No stored or signed format changes, and it works under every rule version. |

The order is a permutation from the consortium's ID and the epoch, so any f + 1 consecutive turns still include an honest member. Over 1,000 epochs, the first ten of 31 members had a mean of
about 1.4 turns in a row, counting the first proposer. Up to f = 2 the order stays that of the configuration, since two faulty proposers in a row are within the target.

The order is public. An attacker who reads it and then takes over the next ten companies still gets ten turns, and so may the founder who fixes the last bytes of the genesis.
No deterministic protocol avoids f + 1 rounds in that case.

## What had to be added

The next view is an order statistic of the complaints, so liars could name a view between two scheduled ones, and with it their own proposer. Stepping through such views would also have raised
the timeouts. A received complaint is therefore rounded down. That would strand a stored complaint for an omitted view, so a restart rounds that one up: a large consortium that has left view 0 changes
its view once at the upgrade.

## Omitting slow successors

The check for overdue acknowledgements allowed a heartbeat interval, for which no acknowledgement waits. With 13 voters and four slow proposers in a row, in virtual time, 3 of 16 orders gave a slow member its turn,
and delays of 2.0 to 2.4 s. With the acknowledgement delay in its place, the pauses of 16 other orders were 1.3 to 1.5 s.

Four liars that withhold only engine messages still pause 31 voters for 6.7 s. Omitting members that do not vote was not built, because a liar can vote until its own turn.
