# What one or two lying members can do under rule version 2

Most of the code between companies was rewritten for rule version 2, whose formats cannot change after a release. A
reviewer who wrote none of it read the contracts, the ledger formats, receipts, the shared lane, joining, offline
recovery, the audit, the agent, the engines' common core and the link. One liar was enough for every fault below.

## Faults and their fixes

| Area | What the liar does | Fix |
|---|---|---|
| Custody | It places a request just before the holder's `accept` that names no company, such as a repeated acceptance of an offer, and gets the container. A request leaves the version unchanged, so `expected_version` did not help. | The holder's answer must name the company. |
| Custody | It presents recovery signatures, which honest operators may have given to an abandoned plan, as the proof of an entry. | The contract refuses a recovery certificate. |
| Commitments | As proposer it repeats a block time. Each such slot adds 100 ms of steady time, so points close before their claims arrive, and no history gets a receipt. | Intervals double with each uncertified point beyond three. |
| Ordering | As proposer it includes a costly batch of its own that apply skips. Only voters charged it, so they refused the blocks of all eight honest proposers. | A view change limits the voters' meters to the decided ones. |
| Ordering | It sends two variants of a large batch to four companies each. The proposer counted them together, and five views failed. | A quorum must hold one variant. |
| Ordering | It sends a costly batch to the proposer 10 s before the voters, whose quota then lags. | The proposer's quota accrues from the quorum's acknowledgement. |
| Recovery | It writes the plan, and gives itself the keys of the companies that take no part. | Each participant signs its new credentials with its recovery key. |
| Recovery | It claims the longest chain. A signer with fewer entries checked nothing about the root. | Such entries need a certificate, or the signatures of f + 1 participants. |
| Joining | It serves the valid manifest of a snapshot that nobody has any more, which was retried forever. | A failed download asks the next source for a manifest, and keeps its chunks if the claim is the same. |
| Joining | It answers just before the timeout. Ten reads took 9 min 50 s. | A session leaves a source that took 3 s. |
| Joining | It sends 320 MiB for a chunk of 1 MiB, or requests 256 large entries on each of 64 streams and reads none. | Each kind of response has its own limit, and a range ends at 1 MiB. |
| Joining | It keeps reading three old snapshots, so that no node can store the certified one. | Only a joining company's reads keep a snapshot. |

One more fault was inside a company: a token with only `put` could write a waiting report, which the next import ran
under its own token.

## Options that were set aside

- The receiving node could fill in the only requester of an unnamed acceptance. The liar would then only have to be
  earlier than that node's read.
- The steady time could ignore slots whose proposer's clock is near the shared time. A slot's header does not store that
  clock, so a company that fetches entries would compute another state.
- A signer of a recovery could verify the batch signatures of the entries that it lacks. That leaves their outcomes and
  the next configuration unchecked. Executing them would close the gap, but needs a way to weave blocks without the
  engine. `--trust-author` remains for entries that at most f participants hold.
- An import could look up the credential in the waiting record's chain entry. Rotating a token would then strand its
  reports. The record instead carries the sender's operations, and no token can write more than its own.

## Wrong guesses

A stored row that fails to decode would stop every node, so the first suspects were the wrapped upgrade in governance and
the flags of a container's row. Reading found no such row. Neither did `FuzzSequence` in 21,000 sequences of operations
across an upgrade; by default it spends all its time minimizing, so run it with `-fuzzminimizetime 0`. No decoder
panicked in a minute of fuzzing each. The faults were between two parties that each looked right alone, such as the
proposer's meter and the voter's.

## Still open

- A batch pays its cost after it is ordered. A proof with two signatures took 87 µs on a busy machine, so 10,000 proofs
  with three would hold every shared lane for over a second, once in 40 s at the default quota.
- Proposed corrections share one key range, and stay after they expire. After 210,000 from one holder, an uninvolved
  company's first page was empty, and its own correction was on the second. An index by party would remove that cost.
- A recovery request does not name its epoch, so an author can repeat an absent company's request from an earlier recovery.
