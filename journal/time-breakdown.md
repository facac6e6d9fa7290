# Where the time goes

## The job and the method

The brief's load at its full size: 9 companies of 5 nodes, one node on each of 45 machines with 4 cores, at 44,000 writes a second. A 46th machine with
8 cores ran the generator. The commit was `2a8f6f13`, with the defaults of `company init`, founded by `scripts/trial-consortium`.

```sh
nerova bench --profiles PROFILES --rate 44000 --containers 100000 --warmup 3s --duration 60s --json
```

It ran for 60, 30 and 30 s. The third run read 2.5 million entries back, and none of the three had a wrong answer or a failed write. The machines are virtual,
on shared hosts, and a tunnel in user space carries their traffic, so their speeds differ and vary.

- **The hardware.** Each machine timed 500 TCP echoes of 200 bytes to its neighbour, and 500 writes of 8 KiB with `fdatasync`. The median machine had a round
  trip *r* of 2.17 ms (p99 5.4) and a sync *s* of 0.65 ms (p99 2.8).
- **The machines.** `/proc/stat`, `/proc/diskstats` and each process's times were sampled every second.
- **The spread.** The generator's machine asked all 45 nodes at once for a read whose `minimum_position` was 250 ms ahead, 337 times, and timed each answer from the first.
  That includes the way back. We did not time the rounds of consensus within a node, so this is the only phase with a spread.

## The table

A range covers the three runs. Times are in ms.

| | Measured | The limit, or the reason |
|---|---|---|
| **A private write** | Median 9.9 to 10.7; p99 26 to 50 | 5.0 = 2*r* + *s*: to the leader and back, to a majority and back, and one sync. The median is 2.0 to 2.1 times that. |
| **A handoff** | Median 45 to 46; p99 73 to 151 | 21.7 = *r* + 5(*r* + *s*) + 5*r*/2: the client's round trip, a local commit for the request, each of three rounds and the weave, and five messages between companies. The median is 2.1 times that. |
| The worst company in its worst 10 s | p99 65 to 86, and 144 to 248 | Always `carrier2`. In two of the runs its leader waited for its processors, and gave up the leadership. |
| **Half of the nodes have a shared entry** | 8.5 to 10.2 after the first | The leader and two eager followers of most companies have it within 4. |
| **90% have it** | 22 to 23; p99 39 to 88 | Waiting for others: the remaining followers get [bundles](quorum-replication.md), and lag by about 15 by design. |
| **The last has it** | 28 to 32; p99 56 to 115 | A long tail of 5 to 10. In each run the node that was last most often (18 to 34% of the probes) had 0.7 to 1.1 of its 4 cores stolen, against a median under 0.1. |
| **Computing**, of 4 cores | Median leader 13%; follower 4% | The node's user time. |
| **Sending, and other system calls** | 18%; 6% | The node's system time, the tunnel and soft interrupts. A leader sends 6.8 MB/s. |
| **On disk** | 5%; 4% | I/O wait. A leader's disk has a write in progress for 15% of the time, and a follower's for 8%. They write 6 to 9 MB/s. |
| Stolen by the host | 2 to 4%; 2% | Up to 28% on one machine. |
| **Waiting** | 55%; 82% | Idle. The rows do not add up to 100%, because they are medians of sampled counters. |
| Waiting for syncs | 3 ms more for each sync adds 8 to a private write, and 46 to a handoff | So about 3 and 15 syncs lie on their paths, against the limit's 1 and 5. That is 1.8 and 10 ms here. Measured at 200 writes a second, whose medians were 10 and 48. |
| Waiting for other companies | 10 ms more for each message adds 68 to a handoff | About 7 messages, against 5. The private median rose by 5 in that run too, so the hosts were slower. |

The machines mostly wait, and the latency is the same at 200 writes a second as at 44,000. So less work for each write gains nothing at this rate.
What stands in the way is coordination: the [second sync](one-sync.md) of each commit, a commit before each vote, and the client's extra round trip through a follower.
Nothing was changed for speed.

## More load

One run of 15 s each, on the same ledger and in this order. A pair is the median and the p99 over all companies.

| Writes a second | Committed | Private | Handoff | Most user plus most system time of a node, in cores |
|---|---|---|---|---|
| 150,000 | 150,000 | 15, 38 | 153, 397 | 1.1 |
| 350,000 | 350,000 | 19, 59 | 223, 483 | 1.4 |
| 600,000 | 596,000 | 25, 258 | 322, failures | 2.1 |
| 900,000 | 781,000 | 27, failures | failures | |
| 350,000 with an equivocating and a slow company, four runs | 350,000 each | 18 to 23, 49 to 157 | 438 to 492, 643 to 1,253 | 1.3 |

The first limit is a setting. At 600,000 only `carrier1` fails, whose 13,600 handoffs a second exceed the default quota of 10,000. At 900,000 it and `carrier2` fill their
clients' queues. The handoff's median triples at 150,000 while the machines are half idle. We suspect the byte quota that follows from the default
link rate of 100 Mbit/s, which the sandbox raises, but did not test that.

`carrier2` still committed handoffs of the overloaded run 35 s after their event times, and 15 s after that run had given up on them. The next run had started by then, and reported
4,264 violations. Its first eight are reads that found one more handoff by `carrier2` than it knew of, and the two that we looked up were such late commits.
Use another `--namespace` after a run with unknown outcomes.
