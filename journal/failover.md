# Detecting a failed or unfit leader

## Problem

A company should pause 250 ms when its leader's process dies and 1 s when its machine goes silent, with no needless election
on an overloaded machine. One timeout cannot give both.

## What was built

- A reset connection starts an election at once, staggered by 20 ms for each node. A pre-vote that arrives before the elector
  has seen the reset is kept and answered when it does, so no retry timer is involved.
- Silence starts one after 700 ms. A timer that fires late means that this process was not running, and waits 200 ms more.
- The leader counts heartbeat intervals without a quorum, not elapsed time, so its own pause does not depose it.

## Measured

Longest pause of private writes when the leaders of two companies fail, on 4 x 5 processes at 8,000 writes a second with both
engines. Other work kept the 32-core machine at a load average of 80 to 150. No run had a wrong answer.

| Fault | First version | After the changes below |
|---|---|---|
| `kill` | 53 ms | |
| `stop` (graceful) | 46 ms | |
| `pause` | 851 ms | 889 ms |
| `partition` | 1,466 ms | 999, 1,028, 984 ms |
| `slow-disk` (hung for 2.5 s) | 2,527 ms | 952 ms |

On 9 x 5 nodes, a run with eight leader faults and 25 s at 200,000 writes a second had 17 elections: nine at the start and one
for each fault.

## What was wrong at first

- **An isolated leader kept its clients too long.** It waited 700 ms to call its followers inactive and 700 ms more to step
  down. The second wait is now about 200 ms.
- **Watching the log's sync was not enough for a hung disk.** The leader did hand over after 1.4 s, but the pause lasted as
  long as the fault. The apply goroutine writes the chains and had blocked too, so the leader proposed nothing, and its clients
  waited on a node that still answered pings. An absolute limit on apply time would depose every leader under overload. A node
  now compares itself with the others: if it has not reached, after 700 ms, an index that another had applied, it stops serving
  and leading. That alone did not shorten the pause (2,524 and 2,545 ms), because the writes already accepted stayed on that
  node. Answering them as pending did.
- **"No progress" was the wrong test.** A follower acknowledges entries without applying them, so a slow one could win an
  election with a long backlog while making steady progress. The comparison above covers both.
- **A new connection hastened the next campaign even after a vote.** When a whole company restarted, each node that connected
  made an elector depose the candidate that it had just voted for. The logs showed up to three elections in 600 ms.

## With rule version 4

This is one run of `BenchmarkFailover` on 9 x 5 nodes and 32 idle cores at 44,000 batched writes a second.

| Fault | Longest private and shared write, ms | Within the limits after |
|---|---|---|
| Planned transfer | 30; 56 | |
| Killed leader | 30; 87 | |
| Paused leader | 545; 559 | 0.6 s |
| 50 ms added to the leader's links | 210; 773 | 1.6 s |
| Two consecutive proposers paused | 17; 551 | 0.6 s |

## 10,000 connections

With 10,000 connections, `BenchmarkFailover` gave no result within 45 s. The guess was a storm of handshakes, but the clients opened at most one new socket in the 4 s after a kill. The benchmark asked
its generator for a run of an hour, and with that many connections the generator first touched the memory of the whole run, up to a quarter of the machine's. It now touches that of 70 s at most.
A profile also showed that each SDK client parsed the CA file once a second, partly inside its calls. That took 16% of the generator. The clients of one loaded profile now share those reloads.

| Nodes, and writes a second | Longest private pause at a killed leader |
|---|---|
| One company of five on eleven quiet cores, 11,000 | 14, 15 and 18 ms |
| The same beside a full test suite | 26, 55 and 215 ms. Release 0.2.0 had 41 ms in one run |
| 7 x 3 on eleven cores, 10,000, in `BenchmarkFailover` | 42 ms, and 119 ms for a shared write. A paused leader took 566 and 635 ms |
| 9 x 5 on 32 cores, 44,000 | 131 and 193 ms, and 345 and 460 ms for handoffs |

The run with 215 ms had two failed operations. A node or a lane that is overloaded makes the SDK refuse new calls, and the generator does not retry those. That probably also explains the one failure seen earlier.

The 9 x 5 runs do not measure the failover, because their median write took about 500 ms, and the second was as slow before the kill. Release 0.1.0 held that load with a p99 of 25 ms. The cause is not proved.
Handoffs took only 40 to 65 ms longer than private writes, and the generator was 56 and 438 ms late, so the queue is probably in the generator. The host took 0.6 and 3 cores.
Three later runs of that load on a quiet machine, without a fault, had a median of 8 to 11 ms.

We then repeated that case on a machine of 32 cores that ran nothing else: 9 x 5, 44,000 writes a second on 10,000 connections, and the largest company's leader killed after 12 of 30 s.
In four runs each, the private median was 9 to 11 ms with 1d0c150f, and 11 to 13 ms with 1e6ca6ff. The longest private pause was 31 to 119 and 33 to 54 ms, and no request failed.

The generator needs 4.4 cores for that load. We limited it to three, with no fault. The three runs on a quiet host, one of 1d0c150f and two of 1e6ca6ff, had the signs of the slow ones:
a private median of 627 to 635 ms, handoffs 49 to 57 ms later, and a generator that was 122 to 127 ms late. In three further runs the host took 2.5 to 17 cores, and the median was 0.9 to 9 s.
So a generator without enough processors gives these figures, and a failover does not.
