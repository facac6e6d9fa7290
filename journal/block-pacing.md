# Pacing blocks

## Problem

A slot costs each of 9 companies about 18 signature checks, 24 frames sent and received, and 4 log records, whatever it holds. With one node a company
and a block every 5 ms, a mere 6,000 writes a second took about 7 cores, which we attribute mostly to slots. A longer interval saves CPU, and adds half of itself to a
handoff's mean latency and all of itself to its p99.

## Tried

**A fixed interval**, 9 x 5 nodes at 44,000 writes a second, 8 s a run, three alternating rounds. Other jobs saturated the machine (load average about 80 on 32 cores).

| Interval | Handoff p99, ms | Cores |
|---|---|---|
| 5 ms | 182, 132, 139 | 11.8, 13.6, 15.3 |
| 10 ms | 172, 782, 108 | 12.1, 13.3, 15.1 |
| 20 ms | 151, 122, 113 | 12.3, 13.6, 15.1 |

We expected CPU to fall with the interval, and it did not. The likely cause is that a saturated node is always a log entry behind, so records and frames of several slots
share syncs and writes anyway. What the runs do show is that on a busy machine a longer interval costs no latency. The trade-off on an idle machine is not measured.

**An upper bound of 20 ms** gave a worst handoff of 231 ms in virtual time, at 80 ms round trips and 2 ms commits with `pbft`. The floor is 200 ms and the goal 230, so
the bound became 15 ms.

**A target block size of 1 MiB** is about 15,000 small handoffs, applied in one piece at 2 to 3 µs each on that machine. It is now 512 KiB, which at 25 ms still carries 21 MB/s.

## Choice

An idle proposer does not wait. The first version then waited a quarter of the expected latency, between 5 and 15 ms. The second waited for its own peak commit latency, between
5 and 25 ms (see `performance.md`). `handoff-path.md` replaced that with one slot at a time.

Two savings need no trade-off. They were built in from the start, so their gain was not measured separately:

- A batch goes at once only to the proposer. The others need it for their timers alone, so it shares a frame with the next vote. That avoids 7 frames a batch.
- A signature is checked when it is first needed, and once: a batch's when it appears in a block, a checkpoint's when n - f match.

In a leader's profile at 44,000 writes a second the agent took 0.17 cores, a third of it for the signatures of batches. Fewer, larger batches would save
that. Ed25519 batch verification would too, but it accepts signatures that `crypto/ed25519` rejects, and the chain must verify with stock libraries.

## The pacing after the later changes

| Step | When it happens |
|---|---|
| An origin forms a batch | With each of its votes, but at most 16 times in a round trip. If its batches queue up, the interval grows to 100 ms. |
| The proposer proposes | Between nearby companies, once its last block is decided, but 5 to 25 ms after it; [`min_commit_interval`](../docs/reference/configuration.md) raises the 5. Between distant ones, at most 10 times in a round trip. While more than f companies have saturated links, at most twice in a round trip. |
| A certificate is committed | With the next vote or weave, or after 10 ms. |
| A decided block is woven | At once, while under 32,768 transactions wait for execution. If a commit takes over 100 ms, that limit grows in proportion, up to 65,536. |

A company whose batches keep arriving late, as when it sends them only to the proposer, must wait for acknowledgements with every batch.
