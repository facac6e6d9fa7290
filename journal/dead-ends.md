# Readiness and offline recovery

## Problem

Legal commands stopped shared writes for good. With one of four companies down, removing a live one was enacted. After
two companies restored backups, each needed a quorum to approve its new key.

## Readiness

A change that can cost the quorum waits for signatures of a quorum of the next epoch.

- **Who signs.** An operator's command would repeat the mistake that it should catch, so the leader signs after checking
  its key, certificate, contracts and the new addresses.
- **When.** The statement names the entry that completed the approvals. A withdrawal thus voids all statements, and an
  honest key never signs two digests for one index, which would be evidence against it.
- **A company that is not yet a member** cannot read the proposal, and so cannot sign. Passing statements as files would
  have worked, but needs one more manual step. An addition instead takes two epochs: the first makes the company
  non-voting, and carries the approved rest of the change over to the second. A consortium of one can then add a second
  company without risk, and a company counts toward n only when it has caught up.

## Offline recovery

| Question | Options | Chosen |
|---|---|---|
| What do operators sign? | A new kind of document, with its own entry, receipt field and message between companies; or the checkpoint that results. | The checkpoint. It is then an ordinary last certificate under other keys. Catching up, receipts and the audit needed a few lines each, and only one company applies it. |
| What stops the old epoch? | Nothing, as the quorum is gone; or a fence. | A fence. If the quorum were only down, it could return and decide the same slot. A node therefore refuses to take part while it has the old key. |
| How is a lost position never reused? | Filler entries; or a generation in the position. | A generation, as private chains have. The quotas allow 12 billion entries after a day-old backup, and a sparse gap would have touched every reader of the chain. |

An epoch can also stop between the slot that ends it and that slot's certificate. A recovery then certifies that slot
alone, and a second one replaces the keys.

## Keys that a company does not hold

A member file with a foreign recovery key was enacted without a warning, and the mistake would have shown only in a
recovery. The private key is on no node, so `rotate-key` now leaves a record of the public key in `common/`.

| Option | Result |
|---|---|
| The key signs the member file. | Proves that somebody holds the key, but a file from a second, discarded company directory passes. |
| A member is ready only if it holds all its keys of the next epoch. | A new dead end: once f + 2 companies have lost a key, no single replacement finds a quorum. |
| Each new key waits for its owner. | A company that lost its CA too cannot connect, and so cannot sign. |
| A new key waits for its owner, unless its signing key, CAs or addresses change too. | Chosen. The status covers the exception. |

## A generation that was used before

Restoring one backup twice as generation 2 gave two entries the same position.

| Source of the used generations | Result |
|---|---|
| The shared chain | An anchor hides its generation behind the lost private root. Showing it would change the batch format. |
| The other companies | They see the generation in handshakes, but do not store it, and a restore must work offline. |
| A record beside the configuration and beside the backup | Chosen. It is exact while either file survives. |
| A signing key that the backup does not name | Chosen too. A plain rotation also triggers it, which costs one skipped generation. |

A reuse stays undetected if both records are lost, and either the key was not rotated or the generation is two or more
above the backup's.

## Requests from an earlier recovery

A request named no epoch, so a plan's author could give an absent company an old key back. Naming the replaced signing key
needs no flag, but would exclude a company for which a wrong key was approved. `recovery prepare` runs while the nodes are
down, so it takes `--epoch`. A request also serves the next epoch if governance started that one, as the second plan needs.

## The resulting conditions of readiness

A company's leader signs a readiness statement as soon as it:

- has its signing key of the next epoch, and a certificate from its CAs of that epoch;
- has each encryption key, and the record of each recovery key, that the change gives its company;
- runs every contract version that the next epoch names, and has caught up;
- has no connected node whose release lacks the next rule version;
- has completed a handshake with a quorum at the new addresses. If a company that has signed is down or has no leader, each of that
  quorum must have a leader and have signed too, or say that it could vote.
