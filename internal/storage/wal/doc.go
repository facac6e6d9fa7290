// Package wal implements a segmented, checksummed write-ahead log of indexed entries.
//
// Append, Truncate, Trim, Reset and SetHardState change only memory, and reads see their effect at
// once. A sync writes all changes since the previous one as one atomic frame: after a crash, Open
// returns exactly the state at some frame, no older than GetSyncCount. Several frames can be in flight.
//
// All methods are safe for concurrent use, and only the syncs and Close wait for a write in progress.
// The log starts no goroutine and reads no clock. format.go describes the files.
//
// # Damage that a node finds at its start
//
//   - One invalid block in a frame, also one that has kept its previous contents: parity restores it.
//   - Larger damage to one of the last frames: its copy in the ring restores it, if that is complete (frame_copy.go).
//   - An invalid frame that neither the marker nor a later header proves synced, and whose copy is outdated in any
//     sector: it and all later frames are dropped. If the marker is damaged, or release 0.4.0 or 0.5.0 has replied
//     after the frame alone, the node counts toward a majority plus one only for a candidate that holds those entries.
//   - A valid frame without that proof: it is written again, because after a failed sync Linux can serve pages that
//     the disk lacks.
//   - Damaged or missing last frames that the marker covers, or whose copies are damaged too: the node copies their
//     entries, and votes for no candidate that lacks them. It takes its term, its vote and the version of its
//     membership from the marker. If nothing remains of a frame and its copy, it votes only once it is verified.
//   - Earlier damage, or a read error in an older segment of committed entries: the node copies the lost entries.
//   - A read error in any other file in use: the node changes nothing and opens the log again from time to time. It
//     replaces the log if it hears a leader after a failed retry.
package wal
