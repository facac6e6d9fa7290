# Recovery ids

## Problem

Under rule versions 2 and 3, the G of `shared.G:N` counts the offline recoveries, and a custody payload holds only N.

- A second recovery from backups that precede the first counts from the same base, and uses `shared.2:N` again.
- A request that was pending before a recovery acts on whichever entry takes the index of its lost reference.

## Options for G

| Option | Result |
|---|---|
| A number that the operators choose | It needs memory outside the lost data, which is what failed. |
| 63 random bits | Both SDKs keep the position with the highest G as their minimum position. After a lower draw they would keep a lost one, and allow stale reads. |
| The previous G plus random bits | The same, for two recoveries from one base: half of the time the second is lower. |
| The hash of the plan | Unordered too. |
| **Seconds since 2026, times 2^30, plus 30 random bits** | Chosen, with the previous id as a lower bound. A wrong clock costs only the order of two recoveries from one base. |

The author of the plan draws the id, and each participant signs it as part of the next configuration. A faulty author
could pick 2^63 - 1 and so block each later recovery. An id may therefore exceed 2^62 or its predecessor by only 2^30.
JSON holds it as a string, because it exceeds 2^53.

A node treats a G above its last one as still to come, since it may have missed that recovery itself. After a wrong
clock, a read of a lost position thus times out instead of naming the last common position.

## References

The payload holds the id from the text of the reference, and nothing for `shared:N` or a counted G. It therefore does
not depend on the node's state, and a retry has the same digest across an upgrade or a recovery. Storing the id of the
sender's present epoch instead would reject each pending reference, also one to an entry that the recovery keeps.

## Container versions

A version was a plain counter, so a stored `expected_version` of a lost transfer matched its replacement. We first
believed that a fix needs a wider row. But the counter has 48 bits, and a container has only thousands of moves.

| Option | Result |
|---|---|
| Add an offset in the API, as for records | Entries and receipts would show other versions than reads, and a condition needs the index of the last change, which the row lacks. |
| Change every version at the recovery | It also fails each pending condition on a move that the recovery keeps. |
| The number of recoveries in the high bits | Two recoveries from one base share it. |
| **Jump at a container's first change after a recovery** | Chosen. A version below the present base shows that the jump is due, so the row needs no flag. |

Each recovery raises the base by 2^28 plus 8 times the low 33 bits of its id, which allows for over 2,000 recoveries.
A lost version can match only if the container had 2^28 changes, or with a probability of at most 2^-30 after two
recoveries from one base. Without a recovery no byte changes. After one, the varint in an output is about 5 bytes longer.

The jump keeps the version modulo 8, which selects the skip links. A first registration jumps too, since another
company may have made the lost one. Three checks took version 1 for "never moved", and the load generator required steps of 1.

## A pending request after a recovery is late, not lost

One check sent a registration right after `recovery apply`, and then sometimes missed a remark that had been pending
since before the recovery. In 40 repetitions on 0.3.0 with the client suspended, the remark was missing at that moment
9 times. It committed exactly once in all 40, at most 0.06 s later, and always in a later slot than the registration.
A remark has details, so it waits as a deferred request until the consortium has confirmed its readers' keys. A
registration without details enters the outbox at once. Separate requests have no promised order.
