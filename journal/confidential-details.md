# Confidential details

**Problem.** Every member read every seal, trucker and reason for a hold. Details must be encrypted by default, one entry
must be disclosable with exactly one opening, and a handoff may take 80 stored bytes, or 96 with vessel, voyage and facility.

## Cipher

A prototype measured 111 stored bytes for AES-GCM with a separate 32-byte commitment, and 74 for a synthetic-IV
composition of HMAC and AES-CTR with a compact payload. We built the second. `TestConfidentialHandoffsStayWithinTheirStoredSize`
runs the real contract and chain on 36,000 handoffs, drawn uniformly from 50 million containers, with 360 group keys:

| Details | Stored bytes |
|---|---|
| Location, load and a 7-digit seal | 77.5 |
| Also an IMO number, a voyage and a facility of 5 characters each | 94.6 |

As plain text the second set takes 37 bytes and would pad to 48. Storing strings of digits as integers brings it to 29.
A vessel's name in place of its number can cost another 16 bytes. The prototype also stored links as distances and dropped
the holder from the output. Neither was needed, so outputs keep the layout of version 1.

## Publishing group keys

| Option | Outcome |
|---|---|
| A separate request that publishes the key first | Dropped on paper. The first write waits a round of consensus, and none can queue during an outage. |
| An extra transaction in the client's request | Dropped. It changes the request's count and positions. |
| A key id, with the grant in the contract's state | Dropped. A rejected transaction stores nothing, and the state would grow with each key. |
| The grant inside the first payload, later found by entry index | Chosen. The chain keeps rejected payloads too, and the contract knows nothing of keys. |

A node keeps a group key only in memory. Each request carries its grant until the node has seen it certified. The node repeats
a grant after 262,144 entries, so that reading new entries never needs the archive.

One trap: a retry can be answered with the entries that another node encrypted first. Taking the response's position as
the grant's would make all later entries of this node undecryptable, so the node reads the entry and compares the grant.

## Where the node reads state

A handoff names its receiver, so it is encrypted without any read. A movement's readers depend on the previous holder, and
reading that waits for the shared lane. Doing so on the connection's goroutine would hold up the private writes behind it.
One queue for the node would let a correction that reads the archive delay every handoff. Such requests therefore run in
the background, ordered by container.

A client's payload uses format 1 whenever that can express it, and the node converts it after taking the request's digest.
A request that is repeated after the upgrade thus still matches its first attempt.

## A node that missed the upgrade

The first build chose between plain text and encryption by the node's own epoch, so a company that was cut off during the
upgrade published its details afterwards. A lease on the last confirmation would leave a window of seconds. The node now
sends an empty batch after the request arrives, and decides once that is certified. It does so only while it has an
encryption key, so a consortium that has not begun to upgrade pays nothing.

## When a node confirms its readers

Before it encrypts, a node confirms that it is current by having an empty batch certified. Concurrent requests share that batch.

| Operation | Further round of consensus |
|---|---|
| A registration, a handoff or another operation with `company`, with details | Only if the node's last confirmation, or its last committed request with details, is over 2 s old, a change of a key or a prefix is being approved, a reader does not vote yet, or a third company reads it as the owner of the prefix. |
| A hold, release, remark or annulment under rule version 4 | The same, but never for the prefix owner |
| Any other operation with details, a dated movement, a transfer dated over 3 s ago, a correction, a retraction or a disclosure | Always, except for the holder under [exclusive custody](one-round-handoffs.md) |

A request with an unknown reader cannot wait through an outage, and is refused as unavailable.
A voting member's new encryption key starts at least 2.2 s after its last approval, which outlasts every earlier confirmation.

The node finds the readers by running the request against the present state. If another entry overtakes the request:

- A `receive`, or the answer to an offer, is rejected as `not_holder` after a transfer.
- An operation that got no reader from the container is rejected as `readers_changed`. So is one with `company` whose prefix a third
  company has just been given, and the correction of a failed transfer in its own request. Send it again.

Rule version 2 sets an `expected_version` or a correction's `company` instead of `readers_changed`, which covers no prefix, hold,
release, remark or answer to an offer.

## Properties

The symbols are those of the [construction](../docs/use/confidential-details.md#construction).

| Property | Reason |
|---|---|
| A receipt or a disclosed key opens one entry. | It holds `k`, which must have exactly 32 bytes. HMAC hides `K` and the other entries' keys. |
| An entry has one opening. | Two openings are a collision of 192 bits of HMAC-SHA256, which costs about 2^96 hashes. AES-GCM and ChaCha20-Poly1305 do not commit to their key. |
| Details cannot be moved to another entry. | `H` binds the consortium, the sender and every public field. |
| No counter must survive a failover or a restore. | `N` is random. If both `N` and `H` repeat under one `K`, those entries share `k`. Others then learn only whether their details are equal, but disclosing one discloses both. |
| Any node can take a retry. | A request's digest covers the client's own transactions, before encryption. It never leaves the company. |
