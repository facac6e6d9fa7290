# Relaying for participants

A participant signs batches but has no vote. Its batches must reach the order, and the certified entries must reach it,
while the work of ordering grows only with the voters.

## Batches

A voter attaches participants' batches to its own, through its company log. Votes, acknowledgements and block references
therefore never name a participant. The relay's header signs the attachments' digest, so the slot header can omit those that execution skips.

- **The attachments travel in the agent's record,** not in a record of their own. That record is fenced and numbered, so the agent knows when one is lost.
  It joins a record that holds a vote where it can, because that log entry forms a batch anyway.
- **A relay attaches only an origin's next number.** Dropping a batch that is ahead would punish a participant whose relay lags by one slot, so it waits in the queue.
- **Fairness is by decayed usage, not by rounds.** With finish tags, 100 flooders that send 128 KiB at once all precede a small batch that arrives next.
  The relay instead takes the batch whose origin would have the lowest recent usage after it. A skipped attachment counts four times, which prices sending one batch to every relay.
- **A strict limit of 128 KiB unapplied starves large batches** on a relay that always has a small one in flight. One batch of any size may follow 32 KiB.
- **Execution does not limit an attachment's size.** A demoted voter can have a 4 MiB batch in its outbox, and would never write again.
  Relays take such a batch only from a former voter, and only while every voter acknowledges.
- **A participant signs under another statement view.** A demoted relay's pending batch loses its attachments, and the two signatures would be evidence against it.

## Entries

The first idea was to treat a participant as today's non-voting member. That costs each voter's agent five heartbeats a second for each participant,
and every chunk needs a certificate message, a request and a read. Instead any node of a voter serves participants without its agent:
it reads each certified range once, and answers one open subscription of each participant with a certificate, entries and proof.
It answers at once if the range holds the batch that the participant awaits, and otherwise once a second, with a burst of four for a quiet ledger.

The participant asks one voter for its certificate every 500 ms, and verifies it only if its primary has not delivered that slot in time.

## The port

A separate port would need a fifth port on every node, a new member field, and a governance change by every voter of an upgraded consortium before any participant could connect.
Participants therefore dial the consortium port under another ALPN name, which hands the connection to a listener with its own CAs and limits.
Their handshakes may take a quarter of the port's. A TCP connection that never sends a ClientHello still takes one of the port's 1,024 handshakes, at most 128 for each host.

## What the simulator found

- A voter's agent panicked when it fetched a slot with an attachment, because a rebuilt block lists it as a batch without a member index.
- A participant that had verified a withheld certificate went straight to fetching, where it waited behind 33 flooders for over 5 s.
  It now tries three primaries first, and a repeated fetch weighs 16 times one that advances.
  A flooder that reads a long chain once from its start still gets an equal share of the fetch rate.
- Admission by nine full proposals made each of 1,000 participants download 8 MB. An approval by id avoids that.

## Memory

One participant beside 9 x 1 voters, at 4,000 handoffs a second and 200,000 containers, on a saturated machine:

| | Anonymous MiB | Resident MiB |
|---|---|---|
| A voter's defaults | 155 | 203 |
| 16 MiB row cache, flush at an eighth, 16 MiB of garbage | 75 | 122 |

The three changes were measured only together. 48 MiB are pages of the executable, which the nodes of one machine share.

## 300 participants on one machine

The target is missed. `nerova bench --nodes 3 --participants N --containers 50000 --warmup 5s --duration 8s --verify=false` on 32 idle cores, one run each.
With faults, a third of the participants flood and two voters censor. No run had a wrong or missing answer.

| N | Writes/s | Faults | Voters' p99, private / handoff ms | Participants' p99 | Cores each | Largest MiB |
|---|---|---|---|---|---|---|
| 100 | 44,000 | no | 91 / 399 | 115 / 639 | 0.121 | 212 |
| 100 | 44,000 | yes | 49 / 181 | 45 / 332 | 0.124 | 194 |
| 300 | 44,000 | no | The setup exceeded 60 s | | | |
| 300 | 44,000 | yes | 1,368 / 14,680 | 893 / 20,054 | 0.064 | 190 |
| 300 | 11,000 | no | 453 / 3,817 | 403 / 5,833 | 0.059 | 190 |
| 300 | 11,000 | yes | 471 / 3,523 | 303 / 5,407 | 0.059 | 194 |

In these runs each participant also submitted a rejected state claim every second, and its periodic tasks did not yet share their wake-ups.
With 300 the machine is saturated, so 0.06 cores is what a participant got, not what it needs. A quarter of the load saturates it too,
which suggests a large fixed cost for each process; that was not profiled. Why memory exceeds the 122 MiB above is also open.

A profile of one participant at 4,000 handoffs a second, of which it sent 7, shows 0.07 cores: 28% executes the blocks, 18% writes the log, 8% verifies deliveries
and 7% rebuilds blocks. Execution alone is thus 0.02 cores. A delivery costs up to three log writes: the weave, the marker and the end marker.
Untried: one commit for the weave and the marker, fewer copies of each entry, and events in place of the node's two dozen polling loops.

`TestManyParticipants` passes with 100. With `-participants 1000`, admission took about 150 simulated seconds on 100 Mbit/s links,
and a round of writes among 333 flooders then missed its 5 s timeout. That run took 10 minutes and 92 GiB, and its cause is open.

## The disk is the first bottleneck

The guess of a large fixed processor cost was incomplete. One run each of 9 x 3 voters at 44,000 writes a second, on 32 cores and one disk:

| Participants | Faults | Voters' handoff p99, ms | Participants' p99, private / handoff | Cores each | Largest MiB | Written MB/s | Blocked on I/O |
|---|---|---|---|---|---|---|---|
| 150 | no | 2,294 | 261 / 3,572 | 0.102 | 201 | 560 | 415 |
| 300, cut off after 4 s | no | Writes failed | 799 / 13,894 | 0.061 | 187 | 710 | 490 |
| 300 | yes | Writes failed | 991 / 22,676 | 0.063 | 183 | 650 | 826 |

A participant that sends 7 of 4,000 handoffs a second receives 0.8 MB/s and writes about 3: 1.8 to the log, including the zeros of new segments, 0.57 to the chain,
0.3 to the state and 0.1 to the end marker. Storing each entry twice would still be about 1.2 MB/s, or 360 MB/s for 300.
Beside 13 others it takes 0.066 cores and 125 MiB, of which 0.013 cores are idle cost and about 0.018 execution. It took 0.090 before the scan for disclosures
went and live reports moved to a log; those two were measured only together, on a busy machine.
Untried: no preallocation for participants, and appending certified entries to the chain without the log.

In the simulator, 150 participants take 26 s and 4.6 GB. The in-memory files are the largest source of allocations, and a sixth of the time validates rows.
