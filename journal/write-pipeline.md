# One write pipeline, and forwarding without a resend timer

## The problem

Package `node` connected the service, the intake and the replica. The simulator had a second copy of that code, without the debt gate,
the passing of retries, the anchor gate and the entry preparer. Every planned change to the latency would thus have been untested.

Forwarding had no acknowledgement. A node took 2 s without progress for a loss. With eight puts of 400 kB in flight on a link of
300 kB/s, the copies left new requests nearly none of the link.

## The shape of the pipeline

| Option | Verdict |
|---|---|
| One value without locks, which returns effects, like the consensus cores | Not built. One mutex would make every submit wait for apply, and a hung contract would stop the clients' timeouts. With several values, each driver would again hold the order of the calls, which is the code to be tested. |
| The stages keep their mutexes, and the driver supplies clocks, timers, tasks, the log and the network | Chosen. The simulator runs the same `Service` and `Intake` as a node, and the locking is unchanged. |

A wait for a flush or a prepared entry is a `sync.OnceValue`. On a node it waits for the goroutine. In the simulator it does the work at
once, so nothing blocks. The simulator runs one task at a time, so it finds no race between two stages; that is left to the race detector.

We expected the real drivers to break some seeds. None broke. But the seeds did not reach the gates either, since they had no custom
contract and no low quota. With the contract `note`, 200 seeds wait for 340 confirmations. A named scenario covers the quota.

Pacing and the number of entries in flight are decided in `intake.Core.GetDeadline`, and a follower's pacing in `service.Core.getDispatchTime`.
Overlapping syncs belong in `companylog.Core.TakeWrite`, whose two drivers are still separate.

## Acknowledgements

A request can be lost in a send queue, a connection, a full intake, the debt gate, a refused proposal, the queue for shared rows, or in
apply, if a marker has overtaken its rows.

| Option | Verdict |
|---|---|
| A notice from each place that drops | Not built. One forgotten place, or one lost notice, leaves a request pending for good. |
| A response to every message | Not built. It adds a message to each forwarded one, although the log reports nearly all requests within milliseconds. |
| The log is the acknowledgement. After 200 ms the node asks, and the leader names the messages that it no longer holds, with its last proposed index | Chosen. The response is computed from the queues, and a lost question or response is simply repeated. A refusal on arrival is the same response, sent at once. |

The node resends what the log has not reported by that index. Only the question, of about 9 bytes for each message, runs on a timer. The
time between two copies doubles from 50 ms to 1.6 s, so a leader that keeps refusing is not flooded.

A retry joins the copy of an earlier call, also after that call has timed out. A retry of over 16 KiB, or one that an overload would refuse,
first looks for its outcome in the node's ledger. That lookup gives up if apply holds the lock, so that a bulk load never waits for it.
Offering a large request's digest before sending it was not built: it costs every large request a round trip, and saves a copy only if
the retry goes to another node while the first is pending.

## Results

| | Before | After |
|---|---|---|
| Share of the slow link that new requests get (`TestCopiesOfPendingRequestsDoNotFillASlowLink`) | under 0.6 | 0.99 |
| Cores of 12 nodes at 8,000 writes a second, four alternating runs of 10 s on a busy machine | 3.0, 2.8, 2.4, 3.0 | 2.7, 2.7, 2.8, 2.8 |

That is 350 and 345 µs for each write, a difference within the noise.

The new messages need wire protocol 3. Four companies of three nodes were upgraded from 0.3.0 under load: one node at a time or all together,
gracefully or with SIGKILL. A recorded history of 168,000 calls and 32,000 write requests showed no violation. Shared writes waited while
neither version had three companies.
