# The queue of custody requests

## Problem

After 2 s without a quorum, 4,000 single handoffs a second with past event times fell to about 1,000 and stayed there.

Each request that needed the shared state had a goroutine. One that had waited 1 s was deferred, and a deferred one slept for three times its work
while it held the preparation slot ([the end of an outage](overload.md#the-end-of-an-outage-again)). Below 8 processors a node has one slot. New requests
queued behind the sleeps, waited 1 s, and were deferred too. The pacing thus cut the capacity to a quarter exactly when the load had doubled.

The goroutines did further harm. Each polled the log every 100 ms, a refused one prepared itself again every 500 ms, and the collector's headroom grows with their number.

## Options

| Option | Result |
|---|---|
| No sleep | The handoffs recover, but the private p99 during a long backlog was 66 ms instead of 26, and nothing bounds the runnable goroutines |
| One queue in the order of arrival | Not built. New requests wait for the whole backlog and are deferred too, and the quota's debt rises to its limit of 3 s |
| The leader leaves adopted requests to their node while that makes progress | Not built. It saves the duplicate work, but requests that alternate between two nodes would advance by one for each round |
| **A queue of data, with the backlog and the new requests taking turns** | Below |

A waiting request is an element of a list, and has at most two timers. One goroutine serves each list: the lookups of ids, the checks of exclusive custody with one
linearizable read for all, the waiters of a confirmation, and the retries. One worker runs for each slot, and a spare one takes over after the slot's lease if a read blocks.

The backlog pauses without a slot, so a pause never delays a new request:

| While | The backlog pauses for | Reason |
|---|---|---|
| The node's oldest write has waited 25 ms for the company log | 3 times its work | The backlog's own requests pass through that log, so they show the delay of private writes also on a leader that has no private client |
| The quota's debt exceeds 500 ms | 9 times its work | A proposer orders up to 1 s of debt at once. The rest is left to new requests, whose latency stays normal while the backlog takes the remaining quota |
| The service refuses it | At least 50 ms | One attempt stands for all |

No pause is conditional on its cause ending, so a slow disk or a company that uses its whole quota cannot stop the backlog.

A node whose preparation is the bottleneck refused nothing until 64 MiB were waiting, and deferred everything before that. It now refuses new requests once
1,000 of them wait and the oldest has waited 400 ms for a worker.

## Results

Four companies, the sender with three nodes, shared four cores of a quiet machine with their Go client. It sent handoffs with details to a follower, each dated 60 s back unless stated,
and 200 puts a second. Two other companies were cut off. Each range is of three runs, alternating between release 0.5.0 and this design, with raised limits. *Normal* is the time from the end of the
outage until each later second had all its handoffs and a p99 of at most 350 ms, in whole seconds. The memory is the largest node's peak.

| Handoffs a second; outage | Backlog drained after, s | Normal after, s | Memory, MiB | Private p99 of the worst second, ms |
|---|---|---|---|---|
| 4,000 single; 2 s | 4.0-6.7, now 0.4-0.6 | Not within 40, now 1 | 787-798, now 248-257 | 62-123, now 22-51 |
| 2,000 single; 8 s | 19.5-23.2, now 2.3-2.9 | 33 or not within 39, now 1 | 1,169-1,343, now 257-273 | 86-139, now 33-75 |
| 1,000 single; 10 s | 7.6-17.6, now 2.0-2.4 | 12-27, now 1-2 | 632-1,062, now 213-237 | 23-117, now 21-39 |
| 3,000 batched; 10 s | 14.9-26.1, now 3.2-4.0 | 15-28, now 1 | 824-1,276, now 279-292 | 23-68, now 32-51 |
| 1,000 batched and live; 60 s | 17.5-21.6, now 2.1-2.9 | 2-4, now 1-2 | 1,678-1,737, now 451-479 | 23-58, now 42-66 |
| 4,000 single, default limits; 4 s | Now 2.4-3.2 | Now 1-2 | Now 273-278 | Now 39-64 |

The last row is about 9,000 to 10,700 handoffs a second with the new ones, against a quota of 10,000. After the outage of 60 s the private p99 is higher than before, for a seventh of the time.
In that outage the client refused 26,000 handoffs instead of 42,000, because a request now counts less toward the node's 64 MiB. After 6,600 deferred requests of ten handoffs on two processors, the longest put took 54 to 67 ms
instead of 84 to 205. The changes were not measured one by one, and the later release also has a faster commit path.

## One container's requests

A request's readers depend on the outcome of the one before it, so each used to wait for a confirmation after its predecessor. We had kept that because a wrong guess leaks details.
But the operations of one request have always been completed by such a forecast, and from rule version 5 on the contract checks each of its assumptions. So one pass now completes
a request together with those that only it blocks, up to 1,000 operations, and the service sends them in one message. A group ends:

- At an atomic request, because a forecast does not undo an abort.
- At a request that needs the index of an earlier one's transfer, such as a late movement or a correction of that transfer. Two requests need not have adjacent entries.
- At a request that the log does not hold as deferred, before the pass or after it. The leader and the receiving node both prepare a deferred request, so the state may already include it,
  and the forecast would apply it twice.

The first version also grouped requests that were not deferred. A review showed that the log can still refuse those, as for an expired id: a movement was then encrypted for the giver of a
`receive` that never ran. Only a deferred request has a reserved id. So requests share their rounds once they have waited for 1 s.

The confirmations that an outage has queued precede most of its requests. The first request of a container therefore waits for one more, and the ten requests of
`TestPendingRequestsOfOneContainerShareTheirRoundsAfterAnOutage` need at most two slots.

## Fewer batches

A participant's batch costs every voter about as much as twenty handoffs in a large one. At two handoffs a second, the lease's empty batches and the automatic disclosures outnumbered the handoffs' own.

A committed request now renews the lease from its send time, as an empty batch does. Its answer alone would not prove that: a repetition gets the outcome of an attempt that may have committed
long ago, and a lagging node would then encrypt for a replaced key. So the node compares the committed payload with the one that it has just encrypted, which has a random nonce.
It does so for one request in 250 ms. A past handoff without details has no such nonce, and still renews the lease by an empty batch.

After an idle period, a request that lacks only the lease shares a confirmation that is already in flight, instead of waiting for one that follows its arrival. With two regions 200 ms apart on a loaded machine, the mean of a first burst
was 1.7 to 2.7 s instead of 2.0 to 2.8 s, in four bursts each.

A participant's disclosures wait up to 1 s for its next request. A voter's do not, because its batches are cheap and the wait delays the recipient's reads.

| Batches for each of 100 handoffs with a seal, at two a second; one run | Before | Now |
|---|---|---|
| Evenly spaced | 1.51 | 1.01 |
| At random times | 1.44 | 1.04 |
| Evenly spaced, and a third company owns the prefix | 2.52 | 1.02 |
| At random times, and a third company owns the prefix | 2.45 | 1.16 |

The first two rows show the renewal alone. The last misses the aim of 1.05, because one random gap in seven exceeds 1 s.

## Other queues on the write path

We read the others for work or delay that grows with their own backlog.

| Queue | Finding |
|---|---|
| A client's repetition of a pending request | It waited as a goroutine, and after the first attempt it was prepared again. It is now data. Once answered, it is dropped, or not prepared if the log has its digest |
| The search of the outbox before a past handoff | Each request scanned up to 512 KiB, so the cost of a request grew with the backlog. One scan now serves all that wait |
| Forwarding to the leader | A request is sent again only after a receipt, a new term or a new connection, never after a timeout |
| Admission | Each limit is a function of the present delay or debt, and a refusal adds no state |
| The SDKs | A pending request is repeated once for each timeout, refused ones after a pause of at most 1 s, and the Go SDK's window ends once responses are prompt |
