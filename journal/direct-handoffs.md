# Direct handoffs

## Problem

Every node executes every handoff, and that took [1.8 times as long](commit-cost.md) as under 0.1.0. The profile was flat. A payload was decoded
three times, its container number was unpacked to text and packed again, and a row passed through five layers and three locks.

## Choice

The shared lane recognizes the common form: a standard number, details under an earlier grant, a standing agreement, and no offer, request or hold.
It decodes 32 of them once, finds their rows under one lock with overlapping cache misses, and caches the agreements. Nothing is allocated for one.

A second copy of the rules on the raw row would save perhaps 100 ns more, but every rule change would have to be made twice. The direct path therefore
calls the contract's own functions for the conditions, the change of holder and the links. Whatever they reject runs again the general way, which
writes the reason. A test compares both ways on 50,000 random and corrupted transactions, and an audit always uses the general one.

## Measurements

`BenchmarkHandoff` moves uniformly chosen containers among a million, and evicts the processor's caches before each log entry. The three versions ran
in turn, twice on each of seven virtual machines with a busy host. The table has the median and the range of the CPU nanoseconds for a handoff.

| Version | Both lanes | Chain writer and flush |
|---|---|---|
| 0.1.0, without encrypted details | 1,590 (1,200 to 1,915) | 740 (525 to 913) |
| Before | 2,650 (2,265 to 3,161) | 920 (785 to 1,263) |
| Direct | 1,250 (945 to 1,584) | 610 (491 to 820) |

The earlier benchmark sealed each payload, whose garbage inflates its last column. The later one appends random bytes instead.
The direct version was slower than 0.1.0 in one of the 14 rounds.

Each step was also run once on a busy machine, where the earlier version took 2,310 to 2,460 ns on the lanes.

| Step | Lanes, ns |
|---|---|
| The direct path | 1,109 |
| Hashing the table key for the write tracker, instead of a store key that was just copied together | 1,074 |
| Prefetching a second row whose three hash bits match, and reusing undo chunks | 1,029 |

## The roofline

These parts are from a profile of that last run.

| Work | Now, ns | Limit, ns | Why |
|---|---|---|---|
| Leaf and node hashes | 155 | 85 | Four to five SHA-256 blocks in 16 vector lanes |
| Finding and storing the row | 300 | 100 | Two dependent cache misses with nested page walks, 32 at a time |
| Rules and output | 210 | 50 | Estimated; members are found by name |
| Decoding the log entry, the block and the payload | 200 | 60 | Estimated; one S2 pass and one parse |
| Encoding and appending the entry | 80 | 30 | Estimated |

The lanes are thus at about three times their limit. We stopped there. The shared lane is now 9.5% of the one machine at 400,000 writes a second of the
aged mix, against 21% of the nodes' time at 300,000 before, so reaching the limit would gain about 6%. Whole runs on that machine show [no saving of cores](isolation.md#the-slow-seconds-of-an-aged-ledger-on-one-machine).

## Disk bytes

These did not fall. A node writes about 85 bytes for a handoff to its log and 78 to its chain, of which 48 each are ciphertext. A uniformly chosen
container adds about 156 to the row files: its row, and two [swept](row-table.md) ones. Sweeping one would save 48, but a restart would then read
about a quarter more.
