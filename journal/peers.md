# The peer benchmark

**Problem.** A ratio to other systems means something only if they get the same workload and are tuned with care.
`benchmarks/peers` runs etcd 3.7.4 (9 x 5) beside SmartBFT 1.0.2 (9 nodes). Where a choice could favour either side,
it favours the peers; docs/benchmarking.md lists the work that they are spared.

**Conditions.** Every figure is one run on a 32-core virtual machine that builds and tests were using too (load
average 30 to 80). The same configuration gave private p99s of 56 and 86 ms, so latency differences under a factor of
two are noise; CPU repeats better. p99 is the worst company's. The figures choose defaults and are not for quoting.

## Design

- etcd refuses a transaction that can put one key twice, and under Zipf 0.99 every batch repeats keys. Ending a batch
  at the first repeat would leave a few puts in each. The client merges them instead and stores the last value; the
  conditional puts of a key form an if-else chain of nested transactions. One value for a whole batch would be
  cheaper still, but has no keys, versions or conditions, so it cannot answer the workload.
- The client calls the leader's gRPC API directly. `SnapshotCount` and `SnapshotCatchUpEntries` are 1,000, because an
  entry is a whole batch. There is no compaction: a ledger keeps its history, and etcd saves the CPU.
- One SmartBFT request is a company's batch, so signatures cost per batch. A node sends it to the leader at once,
  where the library would wait for `RequestForwardTimeout`. Leader rotation is off.
- SmartBFT drops messages for blocks more than one ahead (`View.processMsg`), and the node then needs a block transfer
  and a `CollectTimeout`. That would be frequent on a busy machine, so the transport delays such messages instead.

## Tuning

Intervals are etcd batch / SmartBFT batch / SmartBFT block, in ms. Runs last 4 to 7 s unless stated, and most have
fewer containers than the standard million, to load faster.

| Load | Setting | Private p99 ms | Handoff p99 ms | Node cores |
|---|---|---|---|---|
| 44,000/s | intervals 2 / 2 / 1 | 59 | 121 | 18.3 |
| | 5 / 5 / 5 (the machine was busiest) | 226 | 285 | 13.9 |
| | 6 / 5 / 4 (the default at this rate) | 24 | 67 | 18.4 |
| | 10 / 15 / 1 | 27 | 49 | 16.5 |
| | 20 / 40 / 40 | 36 | 108 | 9.6 |
| 90,000/s, puts only, 2 in flight | interval 5, backend commit each 100 ms | 137 | | 14.2 |
| | backend 20 ms | 173 | | 14.5 |
| | backend 1 s | 104 | | 14.9 |
| | interval 15 | 33 | | 12.5 |
| 150,000/s, puts only, interval 15 | 2 in flight, 4 threads | 63 | | 16.2 |
| | 8 in flight | 51 | | 16.0 |
| | 2 threads | 66 | | 15.8 |
| | backend 1 s | 161 | | 15.8 |
| 150,000/s, 2 in flight | intervals 5 / 10 / 10 | 2,392 | 279 | 16.6 |
| | 15 / 30 / 30 | 819 | 281 | 13.8 |
| 250,000/s, 2 in flight | 15 / 30 / 30: committed 184,000/s | overloaded | 971 | 15.2 |
| 180,000/s, 8 in flight | 10 / 40 / 40 | 188 | 137 | 20.1 |
| | 15 / 40 / 40 | 162 | 139 | 18.0 |
| | 22 / 40 / 40 | 69 | 118 | 17.1 |
| 180,000/s, 20 / 50 / 50 | send at 250 puts | 135 | 194 | 19.2 |
| | at 500 | 74 | 146 | 17.9 |
| | at 2,000 | 91 | 149 | 17.1 |
| 160,000/s, 18 / 40 / 40 | 4 threads, GOGC 400, backend 100 ms (twice) | 56, 86 | 125, 145 | 17.3, 16.9 |
| | backend 30 ms | 75 | 128 | 17.8 |
| | backend 400 ms | 116 | 146 | 16.9 |
| | 2 threads | 123 | 158 | 15.8 |
| | 8 threads | 43 | 114 | 17.7 |
| | GOGC 1500 | 40 | 112 | 17.3 |
| 150,000/s for 30 s, 8 threads | GOGC 1500, GOMEMLIMIT 1.1 GiB: committed 145,000/s | overloaded | 938 | 21.3 |
| 120,000/s for 30 s, 8 threads | the same | 395 | 145 | 19.4 |
| | GOGC 300 | 67 | 87 | 17.3 |

**Choice.** etcd: batches of at most 500, 8 in flight, GOMAXPROCS 8, and its default backend batching (100 ms or
10,000 puts), since neither direction helped. GOGC 300. No one interval suits both low latency and capacity, so the
intervals grow with the rate, from 12 / 25 / 25 to 20 / 50 / 50 ms at 180,000/s. The short end was first 2 / 2 / 1, a guess that was
unfair to the peers: it took 19 cores at any rate and missed the private limit even at 21,000/s, so a capacity search
ended at 18,000/s. SmartBFT's threads (4), batch size (5,000) and depth (4) were not varied: it stayed within
its limit at nearly every rate that etcd sustained.

**A wrong guess.** GOGC 1500 won the 4 s runs and lost the 30 s ones, where the nodes reached the memory limit and
system time rose from 15% to 29% of the machine. Short runs flatter etcd in general, because its heap and its key
index are still small. Confirm a capacity with 30 s or more.

**What limits the peers.** etcd applies on one goroutine, and the largest company sends a quarter of the traffic. In
a profile of one of its nodes at 150,000 puts a second in all, applying was 80% of the CPU, and lookups in the
in-memory key index 35%. The machine still had idle cores when the private limit was missed.

## CPU affinity

Confining each node to a few CPUs helps Nerova (`performance.md`), so the peers were given the same, and its timer slack. It
hurt them, probably because the largest company's etcd nodes need several CPUs each. Single 40 s runs on a quiet machine, private p99 in ms:

| Writes a second | 8 CPUs for each node | All 32 (the default) |
|---|---|---|
| 110,000 | 42 | 33 |
| 140,000 | 127 | 34 |
| 170,000 | 157 | 40 |
