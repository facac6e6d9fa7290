// Package simulation runs a whole consortium on one goroutine, with a simulated
// clock, network and disks, so that a seed replays exactly.
//
// The company log with its engines, the agent with the global engines, the
// write pipeline, the replica with its contracts and storage, and the Byzantine
// interceptor are the product's. This package replaces only what owns a goroutine
// or a socket: the runners, the transports and the transfer of state files.
//
// A checker verifies the safety promises after every event. Progress is
// required once the faults have ended.
//
// # Faults
//
//   - Node: kill, power loss of a node or a company, pause, isolation, slow disk, slow shared lane, clock jump,
//     leadership transfer, refused proposals, bit flips in the state and in sealed segments, and an empty or old disk
//     on one node of a company.
//   - Network: loss, reordering, duplication, reset connections, two-way and one-way partitions, loss of one class of
//     message, a kill in the middle of a broadcast, a dropped agent record.
//   - Up to f companies: twins (two companies under one key), or the modes of a misbehaving company; flood runs in a
//     named scenario only.
//   - Governance: a key rotation, or the admission or removal of a company, sometimes followed by a second epoch.
//
// TestPartialFaultSeeds bounds the longest pause and the recovery time of each fault that "nerova bench --faults" has.
// TestSlowSeeds requires progress on links of 5 to 160 kB/s with slow agents. TestRestoreSeeds restores one company
// from a backup, or rolls back all its disks. TestParticipantSeeds adds participants, with their removal, promotion and
// demotion. TestManyParticipants runs 100, of which a third flood. TestRoleChangeSeeds changes three roles while a
// voter is down, and asks every node for the outcomes and receipts of requests that were pending at the size limits.
//
// # Checks
//
// These hold for honest companies. The numbers are those of the promises in docs/guarantees.md.
//
//   - P1: At an acknowledgement, the request is in the synced bytes of a majority of the company's disks.
//   - P2: At an acknowledgement, n - f companies have applied the entry or are faulty. A company signs only a
//     checkpoint that it has applied.
//   - P4: All nodes compute one checkpoint for each slot, and a company's nodes one private root and state digest for
//     each log index. A condition on a holder has the outcome that its position implies.
//   - P5: No frame between companies holds the marker that every private key, value and request id has.
//   - P6: A node that answers never shows a shorter chain than before. A linearizable read covers all that any node
//     of the company had applied. Reads and acknowledgements show only shared entries that have a marker.
//   - P8: A company signs one digest for each statement, a vote leaves only after its record is accepted, and nobody
//     has evidence against an honest company.
//   - P9: No transaction runs twice or after a final refusal, and an answer names the entry that holds it.
//   - P10: A model of custody finds the consent of both parties in each change of holder.
//   - P14: No anchor covers a custom contract's effects before the other nodes have confirmed them.
package simulation
