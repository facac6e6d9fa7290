# One sync for each commit

This was the design of 0.4.0, and the setting `storage.single_sync` of 0.5.0. [A damaged last write passed as torn](bugs/bug-damaged-last-write-discarded.md),
and [the stamped copy](stamped-copy.md) has replaced it.

## Problem

Each commit synced a frame and then the end marker, so that a damaged last frame could not pass as a torn one. With 3 ms syncs that
doubled every latency. One write cannot tell the two apart: a torn frame and an arbitrarily damaged one can have the same bytes.

## Choice

A parity block in the same write repairs one block. For larger damage, a surviving header names the entries that the node may have
acknowledged, and the election counts that node only for a candidate that has them. The marker follows within 100 ms.

`TestEnumeratedElectionsLoseNoEntry` covers 3 to 7 voters with four frames in flight, and four joint configurations. With u uncertain
electors, a majority plus 1 + u loses nothing. Margins of 1 and of max(1, u) both lose entries among five voters. The rule is simpler than
it looks: an uncertain elector adds one to both sides, so it just does not count, unless all voters take part.

## What the first design missed

| Case | Consequence | Remedy |
|---|---|---|
| An earlier release opens the new log | Its header checksum would fail, and it would delete every segment as torn | The first 52 bytes keep their own checksum, so it reads the version and refuses |
| The parity of a single block is a copy of it | It would pass as another frame | The parity is inverted |
| Trying each block of a 64 MiB frame | 16,000 decodings of 64 MiB | The payload's checksum is a sum over its blocks |
| The marker holds the uncertain tail, and is now written under load | A torn marker would forget the tail | Two blocks, written in turn |
| A node is verified before the entries that it fetched again are synced | The tail would be cleared too early | Only a marker that covers the next frame clears it |
| Concurrent `fdatasync` calls on one descriptor | Linux reports an error to only one of them | A descriptor for each write in flight |
| Frame 10 is torn, rewritten and later damaged, and the old 11 is intact | `Salvage` skips gaps, where the chain of checksums proves nothing | `Open` also erases the tail |
| The marker's file is unreadable, and a superseded file starts with the same number | A marked entry was lost. An existing random test found this once the frame sizes changed | The marker names its file |

Requiring the candidate to hold the uncertain entry with the same term was too strict. A Paxos leader proposes it again under its own ballot,
and one of 900 seeds then waited for an operator although two nodes held the entry. Any term at least as high now counts.

The price is availability. If one of five voters is down or has lost its disk, and a power loss tears an entry that no other node holds, the four wait for an operator.
Random schedules that lose a disk and reorder the writes in flight reached that state in 3 of 1,800 runs.
The power-loss profiles reached it in 4 of 600. `TestRandomFaults` vouches only under `storage.single_sync`, and only if the uncertain tails alone have prevented an election for 30 s.

## Zeros ahead of the frames

A small frame that reached the end of its file carried 256 KiB of zeros. With several frames in flight, those zeros would overwrite the next frame.

| Option | Verdict |
|---|---|
| The next frame waits for the one with the zeros | Built first. About every twentieth frame of each node loses its overlap. |
| No zeros | Every write extends the file until segments are recycled. Two runs on a noisy host had a private p99 of 28 and 33 ms, against 15 and 21. |
| Zeros further ahead in the same file | Not built. ext4 locks the file for a write that extends it. |
| The next file grows in steps of 256 KiB, to twice the used size of the current one | Chosen. No frame waits for it, and a new log reaches full segments after six files. |
