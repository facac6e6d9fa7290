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

## What a participant costs, and what was cut

With 150 participants the processors are saturated as well as the disk: 0.1 of 32 cores were idle, and 6 waited for I/O. The profile of a participant among 100 is flat:

| Share | Work |
|---|---|
| 26% | Executing the blocks, including the chain's hashes |
| 17% | The agent: verifying deliveries 7, rebuilding blocks 4, compressing the log entry 3 |
| 14% | Log writes, of which the end marker takes 6 |
| 14% | The runtime's monitor thread and scheduler |
| 4% each | Writing the chain; flushes; its own clients |

Execution alone is thus half of the target of 0.05 cores. The guess that each node verifies the attachments' signatures was wrong: a rebuilt block has no attachments.

| Change | Before | After | Measured on |
|---|---|---|---|
| The heap ballast has chunks of 1 MiB. The runtime had cleared all 64 MiB wherever they overlapped one used page | 4 of 30 processes hold 87 to 89 MiB | All hold 21 to 25 | Anonymous memory of idle participants |
| Six more periodic tasks share their ticks; a participant's are 250 ms apart, and it samples the load every 2 s | 0.012 and 0.009 cores in two runs, 250 context switches a second | 0.006 cores, 88 | The same |
| Log segments of 1 MiB, which are reused after seconds, where those of 16 MiB were still being filled with zeros | 1.84 MB/s | 1.30 | 7 of 4,000 handoffs a second, seconds 30 to 75 |
| No early flush for time alone, which had come every 7.5 s | 1.30 MB/s | 1.39 | The same, with 6 participants |

The last change gains nothing with few participants, and its log grows to 24 MiB first. It is kept for a computed gain: each flush and each merge writes the participant table
eight times, which is 2 MB for 300.

The target is still missed. `nerova cluster up --nodes 3 --participants N`, then `nerova bench --containers 50000 --warmup 8s --duration 10s --verify=false`, on 32 cores.
Each row is one run. With faults, a third of the participants flood and two voters censor. No run that finished had a wrong answer.

| Code | N | Faults | Stolen cores | Voters' p99, private / handoff ms | Participants' p99 | Cores each | Largest MiB |
|---|---|---|---|---|---|---|---|
| Before the four changes | 70 | no | 0.9 | 64 / 249 | 80 / 414 | 0.114 | 193 |
| With the small segments alone | 150 | no | 0.1 | 455 / 1,909 | 245 / 2,654 | 0.102 | 203 |
| With all four | 70 | no | 2.0 | 32 / 128 | 33 / 246 | 0.101 | 127 |
| With all four | 70 | yes | 1.2 | 34 / 141 | 30 / 235 | 0.103 | 121 |
| With all four | 100 | no | 1.3 | 46 / 154 | 42 / 260 | 0.102 | 134 |
| 33e4665b | 100 | no | 6.5 | 399 / 2,441 | 307 / 3,392 | 0.119 | 129 |
| 33e4665b | 100 with faults; 125 and 150 with and without | | 13 to 17 | Writes failed | | | 114 to 134 |
| 33e4665b | 300 | no | 6.1 | Did not finish in 120 s | | | |

The host withheld so many cores from the runs of 33e4665b that they show only that 100 participants leave no reserve.

| Not built | Why |
|---|---|
| Applying a weave before its sync, so that it shares the marker's | It saves a third of the syncs and no byte. A flush or a signed batch could then be ahead of the only log. |
| Appending certified entries without the log | It would save about 0.5 MB/s, but needs a new stored format. |
| Fewer deliveries | At 7 handoffs a second, a batch every 150 ms would remove a fifth of the commits, and take most of the latency margin. |
| A timer slack of 4 ms and a lower priority for the sandbox's participants | One run with 100 took 0.088 cores, against 0.102 in one that was being profiled. No real node would gain. |

## Four suspected bugs

All four were real.

- **One host could take all 200 handshakes a second.** A fixed limit for each host would also slow 300 participants behind one address. A host beyond one a second now leaves the last half of the burst to the others.
- **Repeated fetches slowed a catch-up,** despite their weight of 16: beside 50 flooders it got 3 of 105 responses. Repeated and advancing fetches are now two classes with equal shares. That alone gave the advancing one
  35 to 41 of 105 responses, because four reads started before the first was charged. A flooder that reads each entry once still gets an equal share: it cannot be told from a new member.
- **A full table refuses a new voter,** which needs a row until its promotion. The rule is frozen, so the command keeps 128 KiB free and names the remedy.
- **1,000 participants do not fit the simulator.** 200 have 1.4 GB of live heap, of which 0.7 are files; the tests' `GOGC` of 400 made that 6.8. 600 pass in 410 s and 18 GB with `GOMEMLIMIT=16GiB`.

The timeout among 333 flooders had a likely cause of its own. From 167 flooders on, a node's 10,000 messages a second are used up, and every connection waited in one queue: 332 ms for each
frame of an honest participant. The debt of the total rate now multiplies each company's charge, so only those above the fair rate wait. The run with 1,000 was not repeated.
