# Admission under overload

## Problem

A node took writes until 32 MiB were unanswered, and the SDK queued 64 MiB more. After an overload, that backlog had
to commit before any new write could.

## Refusing by delay

A node refuses new writes of a scope while that scope makes progress, its oldest call is too old, and its backlog
exceeds both a floor and what it has answered in that time. The SDK takes no new operation of a scope while a refused one waits
for its retry, so the overload reaches the caller.

- A limit of "one second of the measured rate" alone was rejected on paper: during an outage the rate is zero, and writes that
  0.1.0 held as pending would be refused.
- The floor of the shared scope counts the company's outbox, so that four followers do not each add their own.
- The first version took the backlog behind a silent leader for an overload, and refused 25 to 355 writes in such a failover.
  The age of a call now counts from the last change of leader.
- `TryEnqueue` now fails below `MaxPendingBytes`. That broke the load generator's own preload, which took the error as fatal.

The runs had one company of five machines and three of one machine, 4 cores each, and four generators of the standard mix
for 15 s. A fifth offered 10,000 a second throughout. Each row is one run.

| Version, offered | Committed | Handoffs a second | Elections | Back to normal after |
|---|---|---|---|---|
| new, 1.2 million | 1.09 million | about 93,000 | 0 | not recorded |
| new, 2.0 million | 1.09 million | about 55,000 | 0 | 1 to 2 s |
| new, 2.2 million | 1.31 million | about 65,000 in the first 4 s | 0 | not recorded |
| 0.1.0, 2.0 million | 0.68 million | about 130,000, each 4 to 9 s late | 2 | 9 s |

"Normal" is a p99 under 100 ms; single seconds after the overload still reached 83 ms for private writes.
Handoffs missed the target of 90%. Both scopes then had a limit of 400 ms, and a leader could have 12 MiB of private writes in
flight, which each of a handoff's five commits waits for. The shared limit is now 1 s, and the 12 MiB are 4 MiB again, as four entries.
In the second run, one follower also stopped serving for 4 s, probably because it had fallen behind the log.

## Unbatched clients

2,500 connections that offered a 2-core node two to three times its capacity took it to almost nothing. Thousands of streams were
always runnable, so commits and replies waited. The clients took the node for silent, shook hands again and resent.

The runs below used two pinned cores of a busy machine, once each, so only the large differences count.

| Version | Offered | Committed | Timed out |
|---|---|---|---|
| no gate | 60,000 | 956; 2,155 | over 600,000 |
| small frames queue for half the processors, and are refused after 50 ms | 40,000 | 15,300 | 0 |
| **the same, but served with a request to pause** | 18,000 | 17,600 | 0 |
| | 24,000 | 20,400 | 0 |
| | 40,000 | 20,400 | 0 |
| | 60,000 | 18,700 | 0 |

A refusal costs nearly as much as a write, since both are one TLS message each way, and refusing all frames at once made the rate
oscillate. The pause grows with the queue's delay. Its threshold was 10 ms in these runs, and is now 25 ms, because the
run at 18,000 had refusals. The queue must now also last 1 s instead of 300 ms; 50,000 offered then gave 19,400.

## REST and unary gRPC

Small unary writes did not pass the gate. In these runs, callers sent writes back to back to one node on two pinned cores, beside an SDK client
at 500 writes a second. Each cell has two runs of 8 s, and gives that client's median and p99 in ms.

| Version | 4,000 REST callers | 16,000 gRPC callers |
|---|---|---|
| no gate | 245 / 631; 160 / 557 | 363 / 987; 391 / 942 |
| a gate of their own, which delays each response by the pause | 18 / 223; 16 / 164 | 31 / 430; 121 / refusals |
| **a gate of their own, which delays only refusals** | 27 / 75; 25 / 99 | 39 / 204; 34 / 196 |

The flood pays for this: about 10,000 REST writes a second instead of 11,800, and 24,000 gRPC writes instead of 27,000. The first version shared
the streams' gate. The flood then queued ahead of the SDK client, and only that client obeyed the pause, so it lost over half of its writes.
Refusals that returned at once were retried at once, and for whole seconds nothing was admitted.

## Nine companies on 45 machines

Each node had a machine of two cores. The standard mix ran for 36 s, with a surge in the middle 12 s; the table covers its last 10 s, one run each.
These machines leave the latency limits between 44,000 and 100,000 writes a second, but commit all that is offered up to at least 400,000.

| Version | Offered | Private writes | Handoffs | Private p99 | Handoff p99 |
|---|---|---|---|---|---|
| refusal by delay only | 1,600,000 | 1,049,000 | 93,000 | 2.0 s | 4.0 s |
| window of 150 ms | 1,600,000 | 967,000 | 88,000 | 0.6 s | 2.7 s |
| **window of 250 ms** | 1,100,000 | 825,000 | 72,000 | 0.8 s | 3.6 s |
| | 2,200,000 | 1,153,000 | 78,000 | 3.8 s | 7.3 s |
| window of 150 ms, entries down to 128 KiB | 800,000 | 632,000 | 69,000 | 0.5 s | 2.2 s |
| | 1,600,000 | 992,000 | 99,000 | 0.6 s | 2.7 s |
| window of 250 ms, entries down to 128 KiB | 200,000 | all | all | 0.1 s | 0.3 s |
| | 1,100,000 | 754,000 | 89,000 | 1.1 s | 2.3 s |
| | 2,200,000 | 1,007,000 | 95,000 | 5.7 s | 6.3 s |
| window of 250 ms, entries down to 384 KiB | 2,200,000 | 954,000 | 94,000 | 10.9 s | 6.9 s |

No run had an election or a wrong answer. Two replaced the proposer, which was the largest company. Except in the last row, refusals ended within 2 s
of the surge. The largest company's p99 of single seconds stayed at 50 to 300 ms for several more seconds; it was often over 50 ms before the surge too.

- **The SDK's pause never shrank.** It was to halve after a success, but no success was ever recorded, so each round of refusals
  idled a client for up to a second.
- **A window in the SDK.** A node cannot refuse what still waits in the SDK or in gRPC, and it decodes a refused batch for nothing. Once a lane has been behind for two
  of its target latencies, it now holds only what it completes in one. With the fix above, that cut the private p99 to a third, and cost 8% of the rate.
  The target was then raised to 250 ms. The backlog of the surge's first second still causes the long tails at 2,200,000.
- **Smaller entries while commits are late** (commit 6e332f2, since removed) were to shorten the five commits of a handoff. They gave 13 to 24% more handoffs.
  But much of the latency came from shared work, so the entries stayed at their least size. The largest company then fell to 17,000 to 23,000 private writes in some seconds, and once
  needed 6 s to drain its queue.

The limit is the processors. At 1,600,000, the leaders of all nine companies used 1.5 to 1.7 of their two cores, and the host took 0.2 to 0.3. Nothing divides that time between the scopes,
so past saturation the small companies' private writes grow at the cost of handoffs. At 2,200,000, up to three followers in a run fell
behind and stopped serving until they had caught up.
