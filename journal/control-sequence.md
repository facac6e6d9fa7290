# A second batch sequence for governance

## Problem

A company's batches ran in one order, so an approval waited for every earlier one: 15 s for the backlog of an outage of 25 s, and for the whole transfer of a large batch on slow links.
[Holding ordinary requests back](quota-debt.md) only bounds the wait that the leader can foresee. A new leader also had to assume the worst about its outbox, and refused writes for that time.

## Options

| Option | Verdict |
|---|---|
| Number a data batch only when its quota is paid, and put control batches in front | It needs no new rule, but an approval still waits for the batch in flight, and throughput would depend on a window of marked batches. |
| A flag in the batch header | It changes the header, the anchor entry, the salt, the receipt and both verifiers. |
| **A second range of numbers, from 2^52 + 1** | Chosen. Signatures, references, salts, anchor entries and evidence already name a number, and stay as they are. Only the code that asks for the next number changes. |

The replica stores both sequences in its one list, and derives the last control number from the list or the markers, so its metadata keeps its format. The agent treats each sequence of each origin as a stream with its own pool, cursor, meter and timer.
State claims and evidence use the control sequence too.

## What had to be decided

| Case | Rule |
|---|---|
| A voter is demoted with control batches pending | They move to the data sequence, with new anchors. A second sequence for participants would have doubled the relays' queues for requests that are all rejected. |
| It is promoted again | Anybody could replay the moved batch under its old number, or use it as evidence. So a control batch is signed for one epoch. |
| A private receipt | It passes over control anchors, because that of a moved batch never reaches the chain, and the prover would wait for it for good. |
| A rollback | Predecessors, held numbers in heartbeats and the search for a lost batch apply to each sequence. |
| A restore | The key of the lost generation is void in both sequences at once. A recovered request id removes its retry from either. |
| The upgrade | Pending batches keep their numbers and signatures. |
| A faulty origin puts data in the control sequence | No rule forbids it. Voters charge all of such a batch to the control quota. |
| A liar's late batches | They could count twice toward the refund of early proposals, so a control batch is never proposed early. That costs an approval one message delay. |

A request can be in different sequences in two histories, if an undetected rollback spans the upgrade or a promotion. A liar that holds the lost batch can then add a second entry for it, after which the company stops with a rollback error.
Governance operations name their epoch, and evidence and claims are idempotent, so the second entry is rejected unless the client sent a raw operation for the later epoch and has withdrawn it since.
`TestRetryAfterARollbackAcrossTheUpgradeApprovesOnceAndRevealsTheRollback` shows both entries in either order, without a withdrawal.
Moving pending control requests at the upgrade would close that, but needs all signatures to be voided, and at a promotion would let a participant sign two batches under one number.

## Measured

Four voters in virtual time, with a one-way delay of 1 ms. The figure is an approval's latency.

| Case | Rule version 5 | Rule version 6 |
|---|---|---|
| Idle | 15 ms | 16 ms |
| After an outage of 25 s at 80% of the quota | 16.9 s | 28 ms |
| Behind 800 kB on links of 100 kB/s | 8.0 s | 48 ms |

A control batch of up to 8 KiB travels in the link's control class. A larger one still follows the data that the link has queued, which is at most 128 KiB and one batch.
