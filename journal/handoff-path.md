# The path of a handoff

## Problem

At 44,000 writes a second a handoff took 35 ms at the median and 49 ms at p99, against a goal of 20, although a local commit took about 2 ms.
All runs on one machine below lasted 4 to 7 s, beside other jobs (load average 35 to 80 on 32 cores). The same binary gave medians of 21 and 31 ms ten
minutes apart, so only neighboring runs compare, and counts and stage times say more than p99.

A temporary trace in each agent timed its records, frames and events. Mean milliseconds for a company that is not the proposer, 9 x 5 nodes, `pbft`:

| Stage | Before | After |
|---|---|---|
| Batch created, until proposed | 5.2 | 3.6 |
| The proposal's commit, and its way to the voter | 3.2 + 1.3 | 2.1 + 1.3 |
| The prepare's commit, and the quorum | 3.1 + 1.3 | 2.1 + 0.6 |
| The commit vote's commit, and the quorum | 3.1 + 1.3 | 2.0 + 0.5 |
| The weave's commit | 3.2 | 2.0 |
| The certificate, and its commit | 2.0 + 3.1 | at most 2.5 |
| Mean time between two batches of an origin | 8.8 | 6.8 |
| Slots, records and frames a second, for each company | 127, 455, 2,390 | 111, 319, 2,577 |
| Handoff p50 and p99 | 35.1, 49.4 | 21.4, 32.4 |
| Private p50 and p99 | 5.3, 11.8 | 4.4, 8.8 |
| Node cores | 11.4 | 12.7 |

Three slots were in flight, each needing four records. That was more records than the pacer allowed entries, so every record waited for it or for another slot's record.

## Choice

These four changes were measured together, in one run each. The stages above show the part of each.

- **One slot at a time.** The proposer waits for its last block's decision, and records are not paced. A slot is then three log entries in each company, none of which
  waits, and private writes ride on them. It saved about 1.1 ms at each of four commits, and 1.5 ms in the two quorums. The rate follows the commit latency by itself.
  Where a decision takes over 8 commits, the network dominates, and slots overlap as before.
- **A batch joins the entry of a vote.** It reaches the proposer with the votes that decide the last slot, so it waits once. Batches with the last vote alone would
  be a third fewer, but those of the two slowest companies would always miss their block.
- **The leader answers from the verified certificate**, and saves the sixth commit. P2 needs n - f ledgers, which the signatures prove, and P6 needs the entry, which is applied.
  Only a receipt needs the certificate in the log, so `GetReceipt` waits for it. Without that wait a container's receipt silently lacked the write just acknowledged.
- **The certificate joins the next record**, which removes one record in four.

Verifying pooled batches while a record commits then cut the proposal's way to a vote from 0.85 and 0.82 ms to 0.43 and 0.45 ms (medians, 9 x 1 nodes, alternating).

## What did not help

| Attempt | Result |
|---|---|
| The proposer relays each quorum of votes and shares, and the others send theirs to each other 25 ms late (commit 25fad27) | 60% fewer frames. On 9 x 5 nodes: 12.3, 12.2 and 11.7 cores against 12.8, 12.1 and 12.8, at medians of 37, 33 and 44 ms against 33, 31 and 31. Commit votes then need verifying, and each step has two hops. It may pay with 31 companies, which was not tried. |
| The goroutine that reads a frame steps the agent itself | 61, 61 and 58 context switches for each slot and company, against 41, 55 and 60. |
| Ed25519 verification from a table of each member's key, with no doublings | 21 to 30 µs against 28 to 37. About 0.2 cores, too little for a verifier of our own. |
| Private writes wait half as long again after an agent's entry | No gain that noise did not hide. |
| Blocks every 40 ms instead of 25, at 400,000 a second | The agent fell from 7.1 to 6.0% of the samples, and the median handoff rose from 101 to 131 ms. |

We expected frames to be the main cost of a slot, and they are not: frames that arrive together share a wake-up. With one node a company, a slot cost each company about 5 ms of CPU
and 60 context switches. Of that, signatures were 19%, sends 10%, reads 7%, the log's writes 8% and the Go scheduler 20%. At 400,000 a second the agent's 7% is
still paid for each slot: signatures 2.9%, sends and records 1.8%, and decoding and hashing the blocks 0.5%.

Two ideas were rejected on paper. Sending a proposal or a prepare before its commit, under a lease that a successor respects, drops that vote at a leader change, which P8 forbids.
Deciding at once on nine matching prepares gives up the safety with four liars that is the reason for `pbft`.

## Separate machines

9 x 5 nodes in three sites, leaders on 4 cores and followers on 2, at 44,000 writes a second from one generator in each site. Runs of 20 s with each answer checked and no read-back,
alternating with commit fe06b2c, on two sets of machines. The newer code also holds other work on apply and the SDK. Handoff p50 / p99 in ms over the run, for the worse distant site:

| | Before | After |
|---|---|---|
| `pbft`, 80 ms round trips (floor 200) | 279 / 311, 279 / 391, 277 / 346 | 254 / 281, 260 / 367, 251 / 283 |
| `fastbft`, 80 ms round trips (floor 160) | 236 / 375, 224 / 251 | 210 / 243, 202 / 228 |
| `pbft`, no added delay, the same one site | 82 / 107 | 50 / 71 |

Each p99 above 340 came from one site whose private p99 was 57 to 87 ms in that run, against 20 to 40 elsewhere. The goal of 30 ms above the floor is missed: on this network a commit takes 4 to 8 ms,
so five of them use it up. Overlapping slots every commit instead of every two, or four entries in flight for the agent's records, moved the medians by under 5 ms and were dropped.

In three more runs of the newer code, the last row among them, one site's generator gave no report, and its logs were not kept. The other distant site had 252 / 283 with `pbft` and 209 / 242 with `fastbft`.
The script then bootstrapped with `--assume-new`, which refuses a founder that starts late. With the waiting bootstrap and new machines it did not recur in two runs; the cause is not proved.

## What is left

A handoff is now five commits and five hops, plus up to one slot of waiting, or two if its batch just misses a block. With 2 ms commits and 1 ms hops that is 15 to 27 ms, so a p99 of 20 ms needs a faster commit.
A faster commit also raises the slot rate, and so the CPU, up to one slot in 5 ms. `minBlockInterval` trades one for the other.
