# Two global engines on one core

## Problem

`pbft` and `fastbft` both need a slot window, view synchronization, reports, block transfer, persistence and retransmission, and those parts hold
most of the risk. Each persisted byte costs a company-log commit on five disks, and each signature check costs CPU on every slot.

## Choice

`internal/bft` holds all of that. An engine implements five methods: when a slot is decided, when a view is active, how a claim is proved and
checked, and the selection rule. The `pbft` package is about 80 lines, and `fastbft` about 220.

The options below were compared by counting. Only the chosen one was built and measured.

| Question | Chosen | Rejected |
|---|---|---|
| When to verify a vote | Only when a lock or evidence needs it, since TLS authenticates the sender. Each company verifies 6 signatures a slot under `pbft` and 1 under `fastbft`. | Every vote: 16 and 8. |
| What a report signs | Its claims only. A `NewView` carries each distinct proof once: 45 KB for 64 open `pbft` slots. | Signed proofs: each of 7 reports repeats them, about 220 KB. |
| How the new proposer gets blocks | It requests those that it lacks, which costs a round trip in a rare case. | Reporters push all blocks: 8 copies of the window in every view change. |
| Messages from the future | Keep two windows of slots, drop later views, and request a resend on arrival. A resend is honored once for each view or window. | A buffer for each member: a liar chooses its contents, and an honest overflow still needs a resend. |
| Old claims | The stored report holds them, so per-slot writes matter for one view only and no delete is needed. | A stored view proof for each view, which needs reference counts. |
| `fastbft` endorsements | Broadcast, so each company activates the view itself. | Collected by the proposer: one more delay. |
| Complaints | Unsigned, and only each member's highest is kept. | Signed and forwarded: nothing reads the signature. |

## Measurements

Nine companies, 16-byte blocks, all nine engines on one core of a shared machine, three runs each (`internal/bft/benchmark_test.go`):

| | `pbft` | `fastbft` |
|---|---|---|
| A slot | 2.32, 2.36, 2.63 ms; 144 messages | 0.50, 0.53, 0.54 ms; 72 messages |
| A view change with 64 open slots | 169, 169, 176 ms | 44, 48, 52 ms |
| Largest message in it | 45 KB | 168 KB |

The `fastbft` message is larger because each claim's proof repeats the view's selection. That is quadratic in the window, and would need
deduplication well before the limit of 1,024 slots.

Latency of one shared write in **simulated** time, with 80 ms round trips and syncs of 0.1 to 2 ms (`TestSharedWriteTakesMinimumDelayCount`):

| | `pbft` | `fastbft` |
|---|---|---|
| Floor | 200 ms | 160 ms |
| Healthy | 210 ms | 169 ms |
| The first two proposers silent | 211-213 ms | 170-171 ms |
| The first two proposers equivocating | 210-212 ms | 168-169 ms |

### On separate machines

45 machines of 2 cores ([scale](scale.md) describes them) in three sites of three companies, at 44,000 writes a second. Each site's generator drove
its own companies, so a handoff's receiver was in the same site; its path does not depend on that. In the faulty runs the first proposer equivocated and
another company was silent. The four configurations alternated, three times each, for 60 s (28 s on the LAN), with no violation. Figures are in
milliseconds, for the worst site.

| Between sites | Engine | Floor | Handoff p50 | Handoff p99 | In the worst company and window | Private p99 |
|---|---|---|---|---|---|---|
| 80 ms | `pbft` | 200 | 279, 279, 270 | 319, 336, 315 | 340, 375, 348 | 42, 49, 36 |
| | `pbft`, faulty | 200 | 285, 285, 289 | 348, 346, 348 | 375, 362, 373 | 43, 45, 45 |
| | `fastbft` | 160 | 222, 224, 216 | 259, 276, 256 | 272, 338, 289 | 33, 53, 32 |
| | `fastbft`, faulty | 160 | 223, 224, 227 | 285, 283, 285 | 307, 297, 315 | 40, 38, 41 |
| LAN, 2-3 ms | `pbft` | | 72, 78, 79 | 107, 125, 136 | 118, 139, 158 | 31, 37, 38 |
| | `pbft`, faulty | | 84, 90, 100 | 145, 138, 174 | 170, 151, 191 | 37, 35, 46 |
| | `fastbft` | | 59, 65, 63 | 90, 102, 103 | 186, 112, 131 | 27, 33, 31 |
| | `fastbft`, faulty | | 67, 69, 79 | 111, 101, 138 | 136, 117, 177 | 36, 30, 44 |

`fastbft` saves 55 ms between sites, which is one delay and one local commit, and 15 ms on the LAN. Two faulty companies add under 10 ms to the median between sites. The proposer's own
site is about 40 ms faster than the others.

The goal of a p99 within 30 ms of the floor is missed by 70 to 100 ms. The distance to the floor is about the whole LAN latency, so it arises inside the companies: a handoff waits
for four or five local commits in a row, each a 2-3 ms round trip here plus its pacing, on leaders whose cores the tunnel had saturated. At a hundredth of the load, one run each,
p50 and p99 were 234 and 257 ms for `pbft`, and 186 and 207 ms for `fastbft`. The first two rounds of faulty runs were discarded and repeated: a generator with two unequal senders ran out of containers.

## The selection rule

The model in `fastbft/selection_test.go` calls the real rule for every set of reports in every reachable state of one slot. Honest members are
interchangeable, so a state is a count for each latest vote. That makes n = 9 over three views 15,477 states and 4.1 million selections, and
n = 14 over two views 3,885 states. The model finds a violation for a threshold of 3, a threshold of 5, counting the equivocator's report, and n = 8.
With each wrong rule compiled into the engine, the 5-to-2 scenario and the conformance suite's 200 schedules fail too.

## What went wrong

**"A value with fewer than f + 1 reports cannot have been decided" is false at n = 4.** A decision leaves n - 3f claims among n - f reports.
That is at least f + 1 at every permitted size except n = 4, f = 1, where it is 1. There a single claim of a future-dated block can be a liar's
block of the year 2099, or the trace of a decision by two members with wrong clocks. Dropping it breaks safety, and trusting it moves the shared
time for good. The engine selects such a block unless it is too new; in that case the report does not count. For this the host's time check
returns three values instead of a boolean. The simulator then showed the price, in 2 of 6,000 seeds: a proposer's clock jumped an hour ahead while
another company was silent, and the view change waited. The executions are indistinguishable, so the limit is documented, and the simulator limits
the jump to 15 s in that configuration.

**An honest company convicted itself.** A deposed proposer had signed a proposal that never became durable and was never sent. Votes for its
successor's proposal then reached it, each with the successor's signature under the same key. The engine output both as evidence, and the agent
relays evidence at once. Holding back messages until they are durable did not help, because evidence is not a message. Ten thousand conformance
schedules missed it, since a crashed engine there receives nothing more. The simulator's paused-leader scenario found it on its first run. An engine now never
accuses its own member, and the conformance suite keeps a deposed engine running.

## Engines order digests

The first interface passed whole blocks, and assumed that `Proposer` is `View mod n` and stays. Its suite had one member propose 40 slots in a row.
Engines now see only a slot and a digest, and ask the host whether it holds and admits that block. That removed three message types and the block store
from the built-in engines, and a view change no longer waits for payload: a selected block has an honest voter, which stored it.

The suite now asks who can propose, instead of assuming it. `examples/extension/roundrobin` checks that this is enough. Its first design had a message
type for each step, and needed buffers for future slots and views. Sending the member's whole state in every message removed those, and made
persistence and retransmission one line each.

## Switching engines

Rule version 4 forbids `fastbft` at n = 4 and f = 1, where one vote for a future-dated block stalls a view change. The upgrade itself replaces the engine. A parameter of the upgrade was rejected:
version 3 is frozen, and so could not refuse a proposal that omits it. `set-engine` takes only built-in names, or its outcome would depend on each node's extensions.
`genesis create` refuses that size, and does not lower f to 0.
