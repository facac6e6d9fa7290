# Two lanes

## Problem

One goroutine applied votes, private writes and every company's shared transactions, and read the disk under its lock.
On 45 machines, two members that registered containers within their quota raised the others' private p99 from 25 ms to
180-300 ms. A panic or an endless loop in a shared contract stopped every private write of every company.

## Choice

The shared lane is a function of the woven blocks. The log lane is a function of the company log, and learns the shared
lane's results only from marker records. Letting the log lane read the other lane directly would make a private
condition's outcome, and the expiry bucket of a request id, depend on which goroutine is ahead.

The replica stays passive. The driver takes a `SharedTask`, executes it without a lock, and hands it back. All effects
thus leave from one serialized context, and the simulator runs the same code with random task durations.

## Decisions, and what was wrong at first

**Who proposes a marker.** The agent was the obvious owner, but a marker is a function of committed blocks, so it needs no
fence. The replica emits it on every node, and a follower's intake drops it. The agent's code did not change at all:
the event of its barrier is delayed until the shared lane is idle, so its snapshot means what it meant before.
Releasing that event at the marker instead would deadlock, once some markers wait for a certificate (below).

**Where the shared lane's input survives a crash.** We compared three places on paper.

| Place | Why not, or why |
|---|---|
| The company log, trimmed at the slower lane's index | A paused lane stops trimming, so the disk fills and private writes stop. Replay would also need a second copy of the fence. |
| The log lane's metadata | It is rewritten at each flush, and grows without bound on a follower that lacks a contract. |
| Rows of the log lane's store, written at a flush (chosen) | Usually there are none, since both lanes flush in one atomic step between two tasks. |

To flush alone, the log lane needs every block since the shared lane's last flush. That is up to 2 million transactions
of memory on each node for a rare event, so only an executable with custom contracts keeps them.

**What a read shows.** The first version showed all that the lane had executed. But a response's position is a private
one, and must cover the response, so a session could have seen a holder on one node and lost it on the next. Reads now
wait for the marker. To keep that off most reads, the lane notes the last slot that wrote each of 32,768 key hashes.

The second version then waited only until the lane had reached the last marker. The history checker found 16 violations
of P2 in 130 handoffs: a company signs a checkpoint before its marker commits, so a linearizable read there missed an
acknowledged entry. Reads now wait for every woven block.

**A wrong marker is permanent.** It is an entry of the private chain. A leader with other contract code would have put its
root there, on every node. So the marker of a slot in which a custom contract ran waits for the certificate, and a flush
omits the shared lane until then. A corrected executable then replays the slot, and leaves no trace. Built-in
contracts skip that wait, which would add a local commit to each handoff. Lanes are checked against certificates, never
against markers, so a corrupt leader cannot pause its followers.

**State that no outcome shows.** Two companies read 700 and 200 after one certified entry, because only outcomes were
hashed. A digest in the next slot's header would come too late on an idle ledger. Each committed entry of a custom
contract now holds 16 bytes of the hash of its writes.

**Anchors.** An anchor from a diverged leader fails every later audit. Anchoring an older, confirmed root would change what
receipts prove, and confirming every batch costs each handoff a round trip. A batch now waits for confirmation only if a
custom private contract has run since the last one.

**Undeclared shared reads.** We considered finding them by a dry run on the leader. Keys can depend on private state that
changes before apply, and an audit could not reproduce the resulting rejections. Declaration is therefore required.

**A booking with its handoff.** Reserving the booking's key until the handoff is decided would make other private writes
wait for other companies. The booking is therefore unconditional, waits in the outbox, and runs at the marker, which lists
the rejected transactions of the company's own batches.

## Measurements on one machine

These are 9 x 5 nodes on 32 cores, with the aged mix and a 38 MiB cache. The versions ran alternately, three times each.
Pairs are the private and the handoff p99 in ms, in the worst company.

Before the lanes, 300,000 writes a second were offered and 123,000 to 146,000 committed, with a median latency above 9 s.
Apply took 82-89% of the processor time. With the lanes, the resident container table and the new state tables together,
the rate is sustained on 23.5 cores. We did not measure those three changes separately.

**Hashing the container table** was the next cause of the p99, and a surprise: it is off both lanes, and takes only 2.6% of
the processor time. But all 45 nodes start it at the same slot. It is now spread over up to 4 s. The later version also
had unrelated changes, but the one slow second in ten disappeared at 44,000/s.

| Load | At full speed | Spread |
|---|---|---|
| 44,000/s | 32 / 120, 52 / 128, 24 / 109 | 12 / 42, 12 / 41, 11 / 39 |
| The same, with two hostile companies at a quota of 100,000 | 220 / 475, 84 / 391, 125 / 424 | 48 / 222, 42 / 180, 348 / 872 |
| 300,000/s | 449 / 688, and two runs with refusals | 101 / refusals, 141 / 244, and a collapse |

The third run of the later version was the last on a data directory that all six shared. Its writes were refused
after 7 s at 300,000/s. The growth of a later series fits a full disk, but we did not confirm that. Those runs paced by the table's size, which
hashed a third of its pages in a third of the time; the pace now follows the changed pages.

Two hostile companies cost 10 more cores there, because each of the 45 nodes executes their transactions. That delay is
contention for the one machine. A lower thread priority for the shared lane might hide it, but would not help a node
that has its own cores, so we did not try it.

**Unflushed rows evicted all others.** With a small cache, each loaded row then allocated a chunk, and was evicted before
its use. Clean rows now keep a quarter of the cache. Registering 500,000 containers took 20.3 s before and 6.0 s after,
in single runs on a busy machine.

The state digest takes 0.23% of the nodes' processor time, in a profile at 120,000 writes a second.

With the final pacing, six runs of 20 s at 220,000/s gave 37 / 113, 42 / 138, 45 / 127, 126 / 218, 104 / 299 and 354 / 614,
on 21 to 23 cores. The aged capacity is thus below 220,000/s, against a target of 440,000. We did not find the cause of
the slow seconds in the later runs. At 300,000/s the profile is flat: each lane takes about 21%, and decoding, the agent
and compression about 7% each.

Three of those runs noted a slot's written keys at its end instead of at each write, to avoid a cache miss before a lock.
They used 21.8 cores against 21.3, so we dropped that change.

## Measurements on separate machines

These are single runs of 15 to 20 s on 7 x 3 nodes of 4 cores, with 10 million containers, 50 million records and the
default cache. The page cache was not limited.

| Load | Median | p99 | p99 in the worst company and window |
|---|---|---|---|
| 44,000/s, with 200,000 of each | 14 / 52 | 38 / 95 | 79 / 125 |
| 44,000/s | 15 / 54 | 33 / 95 | 43 / 112 |
| The same, while two companies send 77,000 hostile transactions a second | 17 / 79 | 94 / 185 | 184 / 245 |
| 440,000/s | 25 / 86 | 198 / 281 | 258 / 354 |
| 700,000/s | 44 / 143 | 297 / 465 | 330 / 569 |

The hostile run began directly after 10 million rebalancing handoffs, and includes its onset. Its median second had a
private p99 of 33 ms, against 32 ms without the hostile load, but seconds 2 to 5 and 11 had 57 to 234 ms. The largest
company's nodes peaked at 1.7 GB. One that was killed after the last run was ready again in 3.9 s.

## The resulting rules

A large block enters the company log in fragments, so private writes commit between them. Each lane flushes at its own position. The log lane's flush holds
the blocks that the shared lane's does not cover, so the log is trimmed even while that lane is paused.

- A marker record holds each slot's size, root and next configuration, and the positions of the company's own batches.
  If a custom contract ran in the slot, the leader proposes the marker only after a certificate has confirmed the result.
  During a catch-up, the root of the fetched entries confirms it. Each node also flushes and shows only such results of its own
  as are confirmed.
- A private write that depends on a container's holder waits on the leader until the shared lane has executed every
  woven block. It is then logged after that marker, with the rows that it reads. If a later marker overtakes it, apply
  drops it and the node sends it again. It precedes the markers that wait for a certificate, unless their slots wrote those rows.
  If that certificate is 2 s late, it precedes them anyway, and reads the earlier rows.
- A read of shared state waits until the lane has executed every woven block, and for the marker of a slot that wrote
  what it read. It thus shows only entries that have a position in the company ledger.

Before either lane executes, it loads the rows that the contracts declare, in parallel. Queries read the disk without a
lock.
