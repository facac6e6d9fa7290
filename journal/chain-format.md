# The chain's segment format

## Problem

A node holds up to 270 billion entries, must prove any of them, and may spend 100 bytes on a handoff, proofs included.
At capacity the 45 nodes append 3.8 million entries a second between them, on 32 cores and one disk.

## Which hashes to store

| Option | Bytes an entry | Cost of one hash of a proof |
|---|---|---|
| Every node of the tree (`tlog.StoredHashes`) | 64 | One read |
| Tiles | 32 | One read |
| Nodes of level 8 and above | 0.25 | Up to 256 entries, which is 256 MiB with the largest values |
| **Nodes that span a block boundary** | 1.9 private, 0.7 shared, with block headers and index | One block |

The first three are arithmetic; the last was measured on the data below. A node that lies inside one block is recomputed
from it. A node that ends in a block and starts before it is stored there, and a block has at most one for each level. So
the cost of a proof is bounded in bytes, whatever the entries' size.

## Where blocks end

Ending a block at each flush is the obvious design, but then no two nodes have the same segments, and a node cannot take
segment 7 from one peer and segment 8 from another. So boundaries depend only on the entries' uncompressed sizes, and the
partial block travels in the flush's metadata. A segment is described by its range and root, never by a hash of its bytes,
so nodes may differ in codec or library version.

## Codec

The data is one company's chains after `nerova bench --rate 44000` on 9 x 1 nodes: 176,932 private entries of 241 bytes
and 70,040 shared ones of 133 bytes on average. Times are the process's CPU time, the best of five passes. The machine was
shared, with a load average near 80 on 32 cores, so compare them only with each other.

| Codec, block | Private: bytes, ns an entry | Shared: bytes, ns an entry | µs to decode a private block |
|---|---|---|---|
| Zstandard fastest, 8 KiB | 72.1, 1625 | 78.8, 1097 | 19 |
| Zstandard fastest, 16 KiB | 66.0, 1197 | 77.5, 954 | 27 |
| Zstandard fastest, 32 KiB | **63.0, 917** | 76.6, 976 | 34 |
| Zstandard fastest, 128 KiB | 61.1, 994 | 74.0, 1009 | 111 |
| Zstandard default, 32 KiB | 62.6, 1695 | 74.8, 1530 | 43 |
| S2, 32 KiB | 96.1, 442 | **82.1, 227** | 23 |
| S2 better, 32 KiB | 89.4, 856 | 79.0, 364 | 30 |
| MinLZ fastest, 32 KiB | 91.8, 370 | 82.1, 231 | 20 |
| S2, then Huffman over its output, 32 KiB | 79.4, 797 | 77.8, 446 | not measured |

The first version used Zstandard for both chains. That was a wrong guess for the shared one: at this rate a third of its
bytes are batch signatures and anchors, and the rest are short binary fields, so entropy coding bought 7% for four times
the CPU, on all 45 nodes. With S2 a whole shared `Append` fell from about 1,430 ns to 750-900 ns.

Private entries keep Zstandard at ordinary rates, since S2 stores 52% more for ever. At 440,000 transactions a second
Zstandard was 15% of all CPU samples, and S2 saved about 2 of 22 cores on a machine that had none to spare. A fixed
choice is therefore wrong at one end or the other, and the writer now changes to S2 while its chain grows by more than
4 MiB a second. The largest company of the standard mix writes 2.4 MB a second at 44,000/s.
`storage.dense_compression` keeps Zstandard. (Both were [later replaced](precompressed-blocks.md).) MinLZ is
a little better than S2, but S2 comes in the same module as Zstandard.

Blocks of 32 KiB are where the encoder's fixed cost for each block (its entropy tables) stops mattering. Larger ones gain
3% and triple the cost of reading a record.

Hashing takes 450 ns for a private entry and 370 ns for a shared one: a leaf hash and, on average, one node hash.

## Mistakes

- Recovery removed segments after the mark until `Remove` reported a missing file. Pebble's `errorfs` reports success
  there, so a test looped for ever. Recovery now asks `Stat`.
- A flipped bit in Pebble's manifest is not always an error: it can read as a torn tail, and the state then opens at an
  earlier flush. That is safe here only because the chains' marks are inside that same state.
