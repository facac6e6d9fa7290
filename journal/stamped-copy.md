# One sync for each commit, with a stamped copy

## Problem

Release 0.5.0 synced a frame and then the end marker, so that [a damaged last write could not pass as torn](bugs/bug-damaged-last-write-discarded.md).
With the queue behind the one marker in flight, a commit took 2.6 syncs, and a handoff 17.

## Options

| Option | Verdict |
|---|---|
| The frame alone, and the marker within 100 ms (`storage.single_sync`) | Deleted. It loses a damaged write silently. |
| A plain second copy, written concurrently | Rejected. A power loss can tear both writes, so two invalid copies must pass as torn. |
| A copy in a ring whose sectors all carry a stamp | Chosen. A sector is current, outdated or invalid, and only an outdated one proves that no reply left. |
| The frame and then the marker | Kept as `storage.two_syncs`, and for one or two voters. |

`wal.TestFaultsOfAFrameAndOfItsSecondWrite` asserts the first rows for the last acknowledged write on one node. "Detected" means that the node
copies the write from a peer, or waits.

| Frame | Second write | Stamped copy | Two syncs |
|---|---|---|---|
| Flipped bytes or zeros | Intact | Repaired | Detected |
| Flipped bytes | Flipped bytes or zeros | Detected | Detected |
| Zeros | Flipped bytes or zeros in both blocks | Detected | **Lost** |
| Flipped bytes or zeros | Back at its previous contents | **Lost** | **Lost** |
| A power loss leaves sectors old or new | The same | Starts | Starts |
| A power loss leaves random blocks | The same | **May wait** | Starts |

The last row is the price. If a block in flight can become any bytes, a tear and later damage look alike, and no scheme with one sync can tell them apart.

## Hard cases

The first two are faults of the prototype that its fault table did not show, because that had only four frames and one process.

| Case | Without the remedy | Remedy |
|---|---|---|
| The marker lags by 100 ms, which is more frames than the ring has slots | The slot of the first lost frame held a later one, and the search took that for "never copied". All later frames were lost silently | The search starts eight frames before the highest stamp |
| A frame and its copy are both zeroed | `Open` failed, the log was retired, and no vouch could open it again | The lost tail has an unknown end. The node votes once a leader or an operator has verified it |
| A power loss while the ring is formatted | Invalid sectors looked like a lost write | The ring counts only while the marker says so, and the first such marker follows the format |
| A company shrinks to two voters | Its old ring could still make it wait | The same flag in the marker |
| A torn frame's number is used again, and the old copy of its successor is complete | That copy was written over the log | The format erases it, and a copy must continue the checksum of its predecessor |
| `Open` wrote all copies to the segments before it had checked the log | A log that it then refused was changed | A copy stands in for its frame during the scan, and is written with the other repairs |
| A stamp had no digest | A read replica's intact entries could not be verified | The stamp has the log's end as the marker does |
| The copy of a small frame had one block | One bad block erased all its stamps | A copy has at least two blocks, as the marker has |
| A seal has no copy, because it starts a segment | The search for lost frames would end there | The next frame waits for the marker |

The frames keep version 3. The marker gains four bytes, so no migration is needed.

The copy is a `Write` of its own, and not a goroutine inside the frame's. The log thus still starts no goroutine, and the seeded tests reorder and tear the two writes independently.

## Gain

`nerova bench --containers 100000 --warmup 4s --duration 8s --verify=false` on 9 x 5 nodes and one machine of 32 cores, with `955380cd` and this change in turn.
A cell has the private and the handoff median in ms, and in brackets the cores that the host stole. Latency follows that number closely, so compare only like with like.

| Case | Two syncs | Stamped copy |
|---|---|---|
| 44,000/s, 2 ms syncs, 20 ms round trips | 21 / 170 (2.0), 23 / 180 (3.3), 36 / 261 (10.6) | 11 / 117 (0.2), 12 / 125 (1.5), 32 / 234 (10.7) |
| 44,000/s, the machine's disk | 8 / 50 (0.1), 18 / 105 (7.1), 74 / 440 (16.5) | 12 / 74 (4.5), 24 / 141 (9.8), 25 / 147 (11.3) |
| 300,000/s, copies up to 256 KiB | 25 / 128 (2.6), 241 / 815 (11.5), 371 / 1,040 (10.2) | 33 / 159 (4.0), 38 / 180 (4.6), 167 / 807 (10.3) |

## Which frames get a copy

At 300,000 writes a second, a run wrote 6.0 to 6.6 GB with two syncs, 7.9 to 8.1 GB with copies up to 256 KiB, and 6.5 to 6.9 GB with copies up to 64 KiB.
The larger limit thus adds a quarter to the load of a disk that 45 nodes share. But a block of 31 voters can exceed 64 KiB at a modest rate, and would then cost two syncs.

A limit that follows the sync time was rejected: a saturated fast disk has slow syncs, and would get more bytes. The limit is instead 256 KiB while the
frames average at most 32 KiB, and otherwise 64 KiB.

## A bug that it exposed

The new writes shifted the simulator's random numbers, and a participant then missed the only honest relay for a minute. Only the last relay of a retransmission was penalized after
a timeout, so another one stayed preferred, and each rotation began at it again. All of them are penalized now.
