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
