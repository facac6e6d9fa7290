# Handoffs in one round

## Problem

A node sent an empty batch, and waited for its certificate, before a handoff whose event is over 3 s old or whose details a third
company reads as the prefix's owner. That is over half of the aged mix, and doubles the latency.

## Reports of past events

The readers of such a handoff do not depend on the state. The confirmation served the search of the history for a repetition, and for
a bound on the event time that the row lacks.

| Option | Result |
|---|---|
| Leave a report with milliseconds that is under 10 minutes old to the contract's live reports | They lack a transfer that got its time by a correction, and give no bound |
| Pin the version that the node has read | A pipelined movement makes the handoff fail, and a version turns the contract's own comparison off |
| Let the contract compare the checked version, and reject after a change | Needs a rule version, and has the same false rejections |
| **Skip the confirmation under exclusive custody** | Chosen. It needs no new rule |

A transfer or its correction needs the holder's consent. So if the holder has given none in advance, the entries that its node has not
seen cannot matter. The node needs a valid lease, and checks after a read index that the company holds the container and has no offer, proposed
correction or pending operation for it, and no agreement to receivers' reports. Otherwise, and before any rejection, it confirms as before.
A random test runs other companies' operations after the check, and requires that the handoff stays admissible.

n - f companies can annul a container without its holder. The node confirms once it sees one approval. What remains is an annulment,
a new registration, a transfer back and a correction that drops the row's bound, all unseen within one lease of 2 s. The handoff then
counts as checked before them, as it would if they had committed after a confirmation.

A past `receive`, the past `accept` of an offer and a late movement still take two rounds: their sender is not the holder, or their readers depend on the history.
Rule version 4 adds nothing for them. A receiver that names no giver would encrypt for a former holder, which can read the rejected entry too. For one that names the giver, pinning the checked
custody would reject a valid report from a lagging node.

### The holder's movements and acceptances

A movement with details or an event time took two rounds, since its reader is the company that gave the container. Only a transfer or a reversal changes that giver, and
both need the holder's consent, so exclusive custody covers it. The random test also requires an unchanged giver. The holder's past acceptance of a request names its reader, as a handoff does.
No rule changes. Movements need rule version 4, whose contract rejects one that misses a new prefix owner.

The node still confirms in three cases.

- The movement follows another operation on its container in the same request. An unseen hold can decide whether that one ends the custody.
- The history makes it a late movement, whose reader is an earlier giver.
- The giver is no active member. Governance can add it again or replace its key at once, so no lease covers it. The first version missed this case, which a review found.

With four companies 60 ms apart, the median of 30 consecutive movements with details fell from 336, 336 and 334 ms to 167, 170 and 170 ms, in three pairs of runs.

### The cost of the search

The search took 15% of the largest company's node in the aged mix, or about 180 µs for each late handoff. It read and decrypted 17 transfers,
or all of the last 10 minutes if the previous one had the same second, so a popular container's cost grew throughout a run.

A report that is later than every event time in the history repeats nothing. The node now remembers that maximum for busy containers, and
reads only the newer entries, without decrypting them.

## Prefix owners

A rejected entry is readable too, so a check in the contract cannot keep the details from a former owner. A disclosure after the commit
would add an entry to each such handoff. Under rule version 4 the release of a prefix instead waits for readiness statements, which the voters delay
until every lease has ended, as for an encryption key. Rule version 3 enacts it with the last approval, so it keeps the second round.

We wrongly took that delay to be sufficient. A lease bounds when a node encrypts, not when its batch commits. A node that was partitioned
during its lease encrypted a handoff for the owner, the prefix moved, and the handoff then committed unreadable for the new owner.

| Option | Result |
|---|---|
| Restore the confirmation | Doubles the latency, and the race remains between the confirmation and the ordering |
| Disclose to the new owner after the commit | The former owner reads a committed entry that is later than its release |
| **Name the owner in the payload, and reject a mismatch as `readers_changed`** | Chosen. It adds the name and up to 4 bytes to such a payload, and covers the race after a confirmation too |

The former owner can decrypt the rejected entry, whose request arrived while it owned the prefix. Under version 4, operations without a
`company`, such as movements, also state that they omit an owner, so a new reservation rejects them. Both races remain for a payload that
was encrypted under version 3. Rule version 5 [discloses to the owner after the commit](bugs/bug-former-prefix-owner-reads-overtaken-operation.md) after all.

## Measurements

Four companies, 60 ms apart, ran the aged mix with 20,000 containers at 3,000 writes a second, three times in turn on a busy machine.

| Handoffs, ms | Median | p99 |
|---|---|---|
| Before | 170, 164, 168 | 498, 483, 496 |
| Rule version 3 | 174, 175, 178 | 510, 498, 537 |
| Rule version 4 | 168, 152, 162 | 195, 186, 229 |

Under version 3 this mix gains nothing, because the prefix owners set its p99. It was even about 4% slower, and we did not separate that from the executable's
other changes. A test shows that a past handoff without such an owner takes one batch.

## A rival that overtook its batch

The aged mix still had a handoff p99 of three times its median. Of 12,069 requests with late reports, 448 took a confirmation: 364 because the node had a pending
operation for one of their containers, 62 because of the outbox, and 18 because the node did not yet know the holder. We had expected the last cause to dominate.

The pending operation was the rival of a race. The SDK sent that explicit request ahead of the open batch with the original, so the whole batch waited. It now ends the open
shared batch first, and only the rival waits. On four one-node companies, the median / p99 went from 59 / 141 and 74 / 188 ms to 63 / 105 and 80 / 155.

Pinning the version instead of confirming would reject a valid handoff after a hold or a return. Overlapping confirmations would save up to one of the three rounds, and were not built.
