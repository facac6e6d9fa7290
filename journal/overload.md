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

## The target for overload is still not shown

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
