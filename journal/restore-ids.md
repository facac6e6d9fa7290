# Restore ids

## The problem

A restored company has forgotten its last signatures and acknowledgements. It must never sign again with a key from before the restore, and
must not answer a linearizable read until it has all shared entries that the lost installation acknowledged.

Release 0.3.0 tried to list the old keys: those in the backup, those in each node's key directory, and those that other companies named.
A node that joined later had to have its keys confirmed by a peer, and a late restore had to exempt the key in use. The catch-up was inferred
from the slots that other companies reported, or from 3 s without progress. Six tests still failed, all for one reason: a company that has
lost its files, and reaches nobody, cannot know what it did. The same held for the operator's generation, which had to be unique.

## Options

| Option | Result |
|---|---|
| More sources for the list of old keys | Each source can be down. This was the design that failed. |
| Compare a key file's time with that of the restore | A copy or a wrong clock makes an old key new. Not built. |
| A random id in the member, set by governance | Sound, but only under rule version 4. Versions 1 to 3 would have kept all the old code. |
| Derive the new key from the company secret and the id | Any node could check the public key. But a leaked secret, which cannot be replaced, would give away each later key. Not built. |
| Draw keys until the public key contains bits of the id | 32 bits need billions of key generations. Not built. |
| **Write the id into the key's file, and under version 4 into the member too** | Chosen. |

The id is drawn during the restore, so a file that holds it was written later, and so was each epoch with that key. This inverts the question:
a key is old unless it proves to be new. It needs no other company and no clock, and is the same under every rule version.

## Details that took a second attempt

- **The key file alone is not enough.** A follower may lack it, and a company may lose it. So the leader commits an approval record with the
  epoch. After it, a key that names no restore is usable too, and the batches of earlier keys count as explained.
- **The member's id belongs to its key.** A first draft kept the id across key changes. An offline recovery replaces only keys, so its epoch
  would have named the previous restore. A new key without an id now clears the field, and its file decides.
- **The agent passes its own epoch when it asks for keys.** It can lag behind apply, and would otherwise use an old key in the epoch before the approval.
- **`rotate-key` was an offline command.** A required flag would have broken the released procedure, so it asks the company's nodes, and then
  reads their data directories. A wrong id is safe: the company does not sign, and the status names the right one.
- **The id contains the log's generation,** because the other nodes must create their logs without the backup. An old generation is then an id
  with no random bits, so no stored identity changed. A node prepared with `--generation` accepts any id of that generation until it has a ledger.
- **Earlier restores** have no id. Their lists of retired keys are still read, and each other key counts as naming that restore.

## Cost

Linearizable reads of shared data and imports now wait for the approval, not only for the catch-up. A restored company that stays removed gets
only plain reads. Its state and messages equal those of one that has returned meanwhile, so no rule can serve the first and refuse the second.

A superseded restore may never see its successor's epoch, key file or batches, because the other companies drop its links. Its leader therefore
also counts their refusals, and believes more than f. At first its followers did not learn of those, and the leader forgot them
5 s after the last one. It now sends its result to them each second, and only a later epoch or links to a quorum end it. Each node stores it in a file,
so that it survives a restart of all of them. We chose that over a log record because the result must be revocable: f faulty members and one that lags can refuse the right restore.

## Pending linked writes

A backup can hold a handoff with a put that the lost installation has acknowledged. 0.3.0 made the put conditional on its record's version at
the restore. That missed a record with two such puts, a deferred request, and the deletion of an absent record, which changes no version.

Apply now keeps the set of those records, and marks one when a later transaction writes it. A marked put runs with a condition that never holds.
The cause is thus in the entry, and an audit needs no knowledge of the set. While the set is empty, a request pays for one length check.

## Simulation

`TestRestoreSeeds` restores any earlier backup or rolls all disks back, under random faults, and leaves every key file in place. The agent's
rollback check had to move from its runner into its core for that. Of the first 32 seeds one stalled: four `fastbft` members, one of them
unapproved, and a clock an hour ahead. That is the known wait of that engine with one member silent, so a company that loses its disks now
counts toward f there. 400 seeds then passed. From rule version 4 on that engine needs five members, so only the seeds of version 3 have shorter jumps.

The withheld senders stay in apply. They change private entries, so every node must decide them from the log alone.
