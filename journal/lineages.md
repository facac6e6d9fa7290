# Lineages

## Problem

A private position was `carrier1.G:N`, and a record version was N + 10^14 × (G − 1). The operator chose G at each restore. Three
tests showed a position or version that named two writes:

- All disks of a company are rolled back. Nobody chooses a generation, because the nodes cannot tell that from a reboot.
- Two restores get the same generation while no other company is reachable.
- A restore gets a lower generation than one that only a minority of the other companies has seen.

Witnesses and claims (about 550 lines) had narrowed the last two cases, and could not close them: a number that must be unique *and*
chosen needs memory outside the lost disks. Uniqueness alone needs only randomness.

## Design

Each leader draws a nonce for its term, and numbers its log entries. If an entry does not directly follow the previous one, apply first
appends an opening entry, which starts a *lineage* with a new generation and a new first version. Equal positions then imply equal chains up
to them.

| Option | Why it fails |
|---|---|
| A lineage for each reboot | A disk image holds the uncommitted entry x, which a later leader replaced by y. After the rollback, x commits before the new opening, under y's name. |
| A nonce without a sequence number | Paxos can choose an entry after its predecessor became a no-op. The log can also refuse one proposal and take the next. |
| A hash of nonce, sequence number and private root | A log entry can change the outbox or the request ids and append nothing. Two histories then have equal roots and differ later. The hash therefore covers the previous stamp too. |
| Opening a lineage only before the term's first private entry | It saves one 30-byte entry for each election, and needs a hook wherever apply reads the chain's size. |
| Activation by a record, once all nodes are connected | Writes before it get bare positions, for good if one node stays down. Earlier programs cannot connect anyway, so the first stamped entry activates the rules. |

## Numbers

Both SDKs keep the position with the highest generation as their minimum position, so generations must grow along a chain.

**Generation.** The first plan was the previous one + 10,000 + 32 random bits. A lost lineage is then above its surviving sibling half of
the time. That has two costs. An SDK keeps the lost position, and each of its reads needs a read index. And a node cannot say where an
*unknown* lineage left its chain, which is the usual case: any restart after the disk image opens a lineage that the image lacks.

The generation is therefore the opening's time, as milliseconds since 2026 × 2^21, plus 25 random bits (16 ms). If that would not exceed the previous
one, the first plan applies. The refusal names the end of the last lineage below the lost one, as Kafka's leader epochs do. That is an upper bound
under any clock. It is too high if an uncommitted entry of the image commits after the rollback, or if a newer backup is restored after an older one.
The first message called it common "unless you have read another position at that index". A mirror of one prefix has read nothing there, resumed after it, and
kept lost records. The message now says "or earlier", and sends the client to its own last position of an earlier generation, which takes one call for each lost lineage.
No safe lower bound exists, since 63 bits cannot hold a lineage's ancestry. The price is a generation of 17 digits.

**Version.** Versions as opaque strings would break every client. The first version is a base + 10^6 for each second since 2026, and the
rate falls so that 200 years fit between the base and 2^53. The first plan added 20 random bits, which are a whole second of that clock: a test
that rolled back within a second would get a *lower* version. With 14 bits (16 ms), versions grow across every rollback under a correct clock. If the
clock is behind the next version, 20 bits are added to that version instead.

A stale condition can pass only if the clock was set back, or the lost history wrote faster than the rate. The probability is then at most 2^-20, or
2^-14 for a clock that repeats the same 16 ms.

The base is the offset of the last numbered generation. At first `--generation` raised it at every restore, and versions then fell after a restore
with 500 and another with 3. It now counts only for a backup without a lineage, which is the only kind that can lack a numbered generation.

**Rows.** A row keeps the index, and reads and conditions translate it. Storing the version would add about 4 bytes to each 20-byte row and, for
receipts, 7 bytes to each entry. A receipt therefore no longer shows the version of its private write.

**The table.** It is in the log lane's metadata, at about 13 bytes for each election. State rows would need their own salvage and rebuild, and a
scan at each start, since every query needs the table in memory.

## Checks

`BenchmarkPut`, four alternating runs on a saturated machine, in CPU ns of apply for each put: 1,316, 1,317, 1,463 and 1,558 for release 0.3.0, and
1,332, 1,453, 1,423 and 1,435 with lineages. Entries and rows have the same bytes as before. Each private result is about 22 bytes longer; its cost was not
measured.

Two seeded tests require equal roots for equal positions. Four faults were planted to check them:

| Fault | Random subsequences of proposals | Simulated rollbacks with raft and paxos |
|---|---|---|
| No lineage after the first | Found | Found |
| No stamp in the hash | Found | Found |
| Sequence gaps ignored | Found | Missed |
| No previous stamp in the hash | Found | Missed |

The load generator looked up a record's fingerprint by its version. With new versions it would have skipped every record, and still passed.

## The bare form

`carrier1:N` stays an index up to the first restore, as before. The node emits it only for the two entries that every ledger of the company starts with.
Accepting it after restores too would be safe for emitted positions, but a program that builds its cursor from an index would lose today's refusal.
`carrier1.any:N` is the index without any check.

One case stays undetected: an earlier release emitted `carrier1:100`, and the disks are then rolled back to an image of that release with 50 entries. The
upgraded node cannot tell that from an upgrade at 50, after which `carrier1:100` must be accepted.
