# Where the backlog of an overload forms

## Problem

At over twice the capacity, handoffs paused for 10 s although [admission](admission.md) refuses writes by their delay.

`BenchmarkOverload` first showed nothing. On 9 x 5 nodes and 32 cores, 1.1 million offered writes a second gave 572,000 and 589,000, ten to one, with no election and
recovery in 0.25 s. But that generator shared the nodes' processors and slowed down with them. The pause needs a generator on its own processors.

## Options

These are single runs of 9 x 3 nodes on three cores of a busy machine, at about three times their peak rate, so only the large differences count.

| Version | Result |
|---|---|
| Before | A separate client's longest shared write took 7.3 s in 20 s of load, and 12.3 s in 50 s |
| No allowance for other companies' blocks in the private backlog | 6.2 s |
| At most 256 KiB of private writes in flight before a vote | 5.7 s, at a lower rate |
| Before, as the generator sees it | Pauses of 15 s in both scopes, and 640,000 operations timed out |
| **A window for each lane of the SDK** | Pauses of 1.4 s and 3.5 s, and none timed out |

Both first guesses were on the node, whose shared backlog was only 100 kB. The nodes read their streams too slowly, so up to 64 MiB of private writes waited in each client,
before its handoffs and out of the node's sight.

The window starts only while late responses coincide with a growing backlog. Lateness alone would refuse writes after each failover or outage. It then holds what the lane completes
in 300 ms, or 1.5 s for shared writes and reads. Other clients of `Multiplex` need such a limit too.

## What remains

On the three cores, 4,800 handoffs a second committed beside 83,000 to 96,000 private writes before the window. One run with it, on a busier machine, had 5,900 beside 53,000,
no election, and a longest shared write of 4.2 s. The peak rate of those cores was not measured, so 90% of it is not shown. The latency limits did not return within 3 s there.
Before the window, the node with the clients also applied over a second later than its peers and stopped serving, and leaders moved up to three times in a run.

## Other stalls with a queue in the wrong place

**The end of an outage.** One confirmation made 6,600 deferred requests runnable, and each adopted one polled on its own timer. The longest put took 403 and 541 ms.
With preparations on a quarter of the processors and one poller, it took 82 and 147 ms, against 51 ms for handoffs that are not deferred. A preparation releases its slot while it
waits for the shared lane, since a slot would otherwise pass only 200 requests a second behind a busy lane.

**Other companies' blocks.** Private requests and agent records shared one limit of entries in flight, so each waited for a commit of the other. With separate limits, blocks of
up to 1 MB delay a private write by under a fifth in a model without processors. Real processes still miss that: on 4 x 3 nodes of a busy machine, one company with `large-writes` raised
the typical private p99 from 15 to 32 ms before the change, and to 30 ms after it. The profile is flat, with a quarter in system calls and 7% in hashing, and every byte of a block still
passes through the company log. Storing batches outside it was not built. Nor does the shared lane yield: an earlier trial gained 4 ms, and it would lower the handoffs' share under overload.

**A reboot.** The guess was the replay of the log. A profile of the first 8 s showed 38% of the time in the search for truncated blocks, which read as many zeros beyond the end of the active
segment as that had flushed bytes, and tried each offset. The replay of both lanes took about a quarter.
On a busy machine, the first shared write of 9 x 3 overloaded nodes on four cores then came after 6.6, 7.8 and 8.1 s, against 8.5 and 12.5 s. With 9 x 5 nodes on eleven cores at 44,000 writes
a second, `BenchmarkReboot` took 4.6 to 5.7 s for a private write in each company in turn, and 6.9 to 9.2 s with a shared one after those.

A later profile of 9 x 3 nodes on three cores had a third of the first 5 s in the replay, 7% in reading entries again for the history index, 6% in flushes that the
replay itself made due, and 3% in copying the active segments, because the fault injector's file had no `Truncate`. A flush is now due after 1 s of work instead of 3 s, and neither
that rule nor the index's backfill runs in the first 10 s. The first shared write came after 4.7 s instead of 8.3 s, in one run each. The changes were not measured alone, nor was the
cost of the additional flushes. On 32 idle cores, after 15 s at 44,000 writes a second, every company had a private write after 2.5 to 2.7 s, and a shared one after 2.9, 3.1 and 2.7 s.
The replay, the preload of the state cache and the TLS handshakes remain.

## First runs for the target

These are single runs of `BenchmarkOverload` for 8 s, with no election. The generator stops at the end, so the recovery is that of otherwise idle nodes.

| Nodes | Offered | Private and shared writes a second | Longest private and shared write, s | Recovery, s |
|---|---|---|---|---|
| 4 x 3 on 3 cores | 60,000 | 54,700; 5,570 | 0.09; 0.16 | 0 |
| | 120,000 | 105,100; 10,780 | 0.23; 0.54 | 0.1 |
| | 240,000 | 140,400; 11,540 | 0.96; 1.46 | 0.2 |
| 9 x 5 on 16 cores | 220,000 | 201,900; 20,230 | 0.09; 0.28 | 0.1 |
| | 360,000 | 322,700; 33,760 | 0.17; 0.86 | 0.2 |

The small cluster had its highest rates under the highest load, but no rate between its last two was tried. The large one was not offered twice its capacity. While a test suite
shared the three cores, 9 x 3 nodes committed a fifth of 200,000 offered writes a second with no election, but a shared write took 6.1 s and the recovery 3.3 s.

## The key lease lapsed under overload

With 9 x 5 nodes on 16 cores, the generators on 16 others and 300,000 containers, the rate collapsed. A second generator offered 22,000 writes a second throughout, and
shows the recovery. The first offered 330,000 for 8 s and got 183,000: 293,000 in its second second, and about 165,000 in the last ones. At 480,000 it got 223,000, and at 800,000 it got 252,000.
Handoffs took 5 to 9 s, and the limits returned after 3 to over 7 s. No run had an election.

The first guess was the cost of refusals, but the profile was flat. The outboxes were nearly empty, and a log of each confirmation showed rounds of 1.1 to 2.0 s, and megabytes in the preparation.
The key lease lasts 2 s from the sending of a confirmation, and only one was in flight. So it had gaps from a round of 1 s on, which is the delay that admission allows. In a gap, each handoff with details
waited for up to two rounds before its own. After 1 s it entered the log as a deferred request, and every node adopted it. No delay limit saw that queue. An unsafe lease of 60 s,
as a bound, doubled the handoffs of 9 x 3 nodes on three cores.

These are single runs at 440,000 offered. The rates of the scopes are ranges over 2 s, with the second generator's writes.

| Version | First generator | Private; shared, in thousands | Recovery |
|---|---|---|---|
| **Confirmations overlap after 250 ms, no delay refuses them, and the preparation counts toward the backlog** | 333,000 | 283-359; 22-35 | 2 s |
| The same, and saturated processors lower the admitted shared backlog from 2 MiB to 128 KiB | 227,000 | 206-264; 13-25 | 2 s |
| That, and a shared delay limit of 600 ms | 212,000 | 192-265; 20-21 | 4 s |
| The lower backlog, and private entries shrink while a commit takes over 60 ms | 249,000 | 234-271; 25-27 | 1 s |

We expected the most of the lower backlog, since nine times 2 MiB is 5 s of handoffs, and on three cores it had shortened the recovery. The probable cause of its loss is that a node encrypts
a request before it refuses it, and that a retry after 3 s is a past report, which searches the history. Smaller private entries were not tried without it, and may be worth that.
Of the three chosen changes, only the overlap was run alone: on 4 x 3 nodes and three cores of a busy machine, the limits returned after 1 s instead of 3 s.
The lease now has no gaps up to a round of 1.7 s. An outage queues eight empty batches from each node instead of one.

The target is still missed for handoffs. The best known rate of those 16 cores is 322,700 private writes and 33,760 handoffs a second, from the table above. The chosen version had about 328,000 and
27,000, which is 102% and 81%, with no election and a recovery in 2 s. That is one run, and the runs vary widely. The bottleneck is the processors, of which a handoff needs those of all 45 nodes.
Single companies fell over 30,000 entries behind the certified chain. In that run and two others, the companies also complained about the proposer, which is the largest company, and handoffs paused for 2 to 6 s.

## The end of an outage, again

The longest put after 6,600 deferred requests was 143, 159 and 181 ms on a busy machine. After the change of the lease it was 93, 134 and 269 ms, and 123, 124, 127 and 240 ms in an instrumented copy of the script. The limit is 200 ms.
A trace of the leader showed both of its processors busy for 0.7 s, with the preparations, the shared lane, a flush and a collection. Each step of a private write waited for their time slices of 20 to 30 ms.
A quarter of two processors is rounded up to one slot, which is half of them.

| Option | Longest put, ms | All committed after, s |
|---|---|---|
| Every preparation leaves its slot idle for as long as it ran | 79, 149, 162 | 1.5 to 2.2 |
| **Only a deferred request does, for three times as long** | 92, 94, 116, 122, 123, 160 | 1.7 to 2.2, against 1.3 to 1.6 |

Those runs were two at a time on eleven cores. The first option would also slow ordinary past handoffs. Alone on a quiet machine, the original script then had 42, 54 and 74 ms.
The leader still prepares each request that a follower prepares too.

The script for a reboot under overload had its first shared write after 3.2, 4.3 and 4.6 s on a busy machine, against its limit of 8 s.

## Other companies' large blocks on one machine

Two companies with `large-writes` at the default quota, beside 44,000 writes a second on 9 x 5 nodes and 32 cores, in single runs of 7 to 8 s:

| | Private median and p99, ms | Handoff median and p99, ms | Cores |
|---|---|---|---|
| Without them | 7, 15 | 41, 66 | 14.3 |
| With them | 62, 249 | 905, 1,942 | 17.7 |
| With them, and all data in memory | 17, 277 | 741; some were refused | 25.7 |

The target of 20% is missed. The one disk sets the median, because it takes each byte 90 times. Without it, the processors set the p99, because 45 nodes execute each block of 4 MiB at the same moment.
The profile is flat: 31% in the shared lane, and by function 17% in system calls, 11% in copies and 10% in SHA-256. Handoffs wait behind whole blocks, which enter the log in fragments.
The remedy is still to store batches outside the company log, which changes a stored format. Separate machines were not measured again.
