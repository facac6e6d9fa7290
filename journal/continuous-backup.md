# Continuous backup

## Problem

A company that lost its site lost every private write since its last `nerova backup create`. The archive held only sealed
segments: no state, no request ids, and nothing of the last 128 MiB. The goal was to lose at most 5 s, for under 5% of the
processor time, with no operator's step beyond configuring the archive.

## Decisions

Only the chosen options were built and measured. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| What to upload | The committed company log. Replay gives the same state, request ids and outbox. Large entries are compressed already. | The chains' new blocks: they hold no request ids, so a retry would run twice. |
| Where to read it | From the log, on a goroutine of its own. The write path has no hook. | A queue that apply fills: it needs its own limit, and is empty after a restart. |
| Fencing | None. An object holds only committed entries, and is named after the (index, digest) points at which it starts and ends. A deposed leader can only duplicate entries. | A lease or a head object needs conditional writes, which directories and many S3 servers lack. |
| Branches | They follow from the digests. | A restore id or term in the name: a rollback keeps both. |
| Which timeline replaces another | A later one, if its ledger's first lineage is no later. Each base backup holds that lineage, and a restore or a gap keeps it. | Time alone, which was built first: a mistaken bootstrap became the default, and would have expired the real backup. The log's generation: `--without-backup` raises it too. |
| A rollback to before every base backup | Needs `--timeline`: its lineages lack the other timeline's last position, and show no later restore. | Overlapping times alone, which was built first. The log index: a restore can repeat it, and a rollback overtakes it. |
| Corrupt archived segments | A daily scrub of 32 local segments of each chain, at most 8 GiB. | A look-up alone kept them in every base backup. A scrub at each base backup could read more than the log uploads. |
| Removed nodes | Every object holds the list, about 40 bytes a node. A restore merges the newest of each timeline, whatever its `--until`. | Only base backups, which was built first, forgot a day of removals. An object of its own needs its own lag, retries and pruning. |
| The key | The archive has always been encrypted under a key that derives from the company secret, which a restore needs anyway. | A second key is one more file to lose. A public key would stop nodes from reading their own backup. |
| Digests in names | Keyed with the company secret. | The plain XXH64 chain: with both ends known, the store could test guesses of a one-entry object. |
| Base backups | State files named after their contents, in parts of 16 MiB, and the active segments. Sealed segments are in the archive already. | A copy of the backup directory uploads the chains again. One object for each file meets S3's limit of 5 GiB, and is buffered whole. |
| What followers retain | They list the archive every 10 s while it is behind. That also shows a leader that has no archive configured. | A message from the leader saves those requests, but adds a protocol and trusts that both have one store. |
| The lag after a restart | The stamp of the first log entry after the archived index. Each node stores that index every 10 s, because an archive that is down cannot be asked. | The time at which the process saw the entry, which was built first: a restart reset it. The first retained entry can be days too early. |
| A long outage | Keep 1 GiB of log, or less on a nearly full disk. Then leave a gap, and take a base backup. | Unlimited retention lets the store stop writes. |
| A missing object | Refuse, and print the `--until` that works. | A warning: the restored company would start on a shorter history before anyone has read it. |

A node without a leader uploads too. Otherwise a company that first loses its majority, and its site a minute later, would lose
writes that are older than 5 s.

## Cost

Four companies of three nodes ran the standard mix for 20 s, on 11 cores of a virtual machine with much other load. SeaweedFS was the S3
server, over HTTP on loopback. The command was `nerova bench --dir D --rate 44000 --duration 20s --containers 200000`. "Off" has no archive.

| Alternating runs | On | Off |
|---|---|---|
| Processor time of the nodes for each write, µs | 98.9, 107.6, 95.3 | 105.0, 99.7, 90.6 |
| Share of the backup and the S3 client in the profiles of all nodes | 0.95%, 0.92%, 0.92% | 0 |
| Share of the garbage collector | 1.1%, 1.1%, 1.1% | 1.0%, 1.1%, 1.2% |
| Private p99, ms | 48, 35, 55 | 28, 36, 43 |
| An earlier series, µs for each write | 101, 102, 116 | 74, 104, 102 |
| Its private p99, ms | 44, 29, 33 | 116, 31, 28 |

The means of the first row differ by 2.2%, which is within the noise, so the profiles are the better measure. On the leader of the company with
23,700 writes a second, the share was 2.2%, half of it for S3's MD5 and SHA-256. The latencies are too noisy to show a difference. No base
backup of a large ledger was measured.

A restore replayed 481,000 private and 291,000 shared entries in 3.7 s. Killing all nodes of a company under load lost its last 0.5 s.

## Wrong guesses

- Processor time for each write seemed independent of other load. It is not: starved nodes commit larger batches, which gave the run of 74 µs.
- The first pruning rule expired other timelines by their age. After eight days of downtime, a restore with a wrong `--until`
  would then have deleted the right history at once. Another timeline now stays until the current one has outlived the retention.
- Pruning used the listing from before the new base backup, so it could delete a file that only that backup reused.
- Receiving a state file treats a read error as corruption, for parity to repair. A failed download so looked like a corrupt base
  backup. The test that damages each object in turn found that the error named no object.
- Sharing state files means that one corrupt object breaks every base backup, also future ones. Each base backup now reads back a
  sample of what it reuses.
- Times were taken to order timelines and base backups, and absent objects to end the log. `bugs/bug-wrong-clock-breaks-until.md`,
  `bugs/bug-wrong-clock-expires-backups.md` and `bugs/bug-restore-infers-history-from-absence.md` give the rules that replaced those above.

## Limits

- Each node merges its state differently, so a node's first base backup uploads its whole state. A change of leader alone starts none.
- Nothing shows that the store has hidden its newest objects together with their [end markers](bugs/bug-restore-misses-lost-newest-object.md). The restore prints the last time, for the operator to judge.
- A purge must delete whole base backups and log objects, and the noncurrent versions of a versioned bucket, which `Delete` leaves.
