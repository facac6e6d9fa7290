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
**That last change was not measured.** In the second run, one follower also stopped serving for 4 s, probably because it had fallen behind the log.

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
run at 18,000 had refusals. The queue must now also last 1 s instead of 300 ms; 50,000 offered then gave 19,400. REST and unary gRPC calls do not pass the gate.

## One table of limits

Ten limiters acted on a write, each with its own constants, counters and error text, and two packages defined the same limit of 61,440.
Package `admission` now has the limits, one error type, the call counters, the backlog and the quota estimate. Isolation has one form: work that can
wait for other companies has a lower limit on the same counter.

| Option | Result |
|---|---|
| One check at the entrance | Rejected on paper. A call's size is known only on arrival, its scope after decoding, and the company's whole debt only on the leader. |
| Only the leader estimates the quota debt | Not built. A follower would answer `PENDING` instead of refusing, and a restarted leader would admit writes until its peers report the debt. |
| **One table, checked where each fact is known** | Chosen. |

These mechanisms went: the service's count of shared requests, the pool for headers, five semaphores for reads, scans and watches, and the limit of
cancelled writes at half of the connections. Cancelled calls and ended streams share one counter.

The guess was that the code would shrink. It grew by about 185 lines, which include the limits and timeouts of idle calls. The memory pools, the
processor gate, the leader's debt gate and the debt file each fix a reproduced bug, and stayed. The company log keeps its own bound of 128 MiB, which refuses no client.

The policy later took over the memory pools, and one queue type replaced the three limiters of processor use. That again saved no lines. The leader's debt gate
stays in the intake, because it orders a queue that only the leader has; its limits are in the table.

## Idle calls

Charging every call [had failed](bugs/bug-idle-streams-exhaust-memory.md), because pending handoffs then filled a lower limit. Only a call that waits
for its client now counts, so one credential can still have 61,440 pending handoffs. At 16 KiB each, 32,768 idle calls take 512 MiB beside the
budget of 1,472 MiB. Borrowing that from the pools was rejected on paper: 10,000 connections would leave no room for the largest receipt.

The administrators' connections were first a part of the limit. With 20,000 open files, that left other clients 9,961 of 10,000, so they are now added to it.

In one run on one node, one token held 10,000 connections and 1,000 watches without a refusal. Its further streams were refused at 20,480, while its unary put
and the administrator's put committed. The peak resident memory was then 1.5 GiB. After 2 minutes every stream had ended, and no watch.

Two credentials could still exclude other new streams, and one could take every ordinary connection, until [a second reserve](bugs/bug-two-credentials-exclude-all-others.md) was added.
Incomplete HTTP/2 headers on the REST port have only the connection's idle timeout.
