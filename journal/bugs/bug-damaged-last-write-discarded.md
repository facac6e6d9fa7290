# A damaged last write was discarded as torn

**Found by** two independent models that tested the known bugs and the core. One flipped two bytes in each copy of the write, and the other zeroed its blocks.

**Symptom.** A write was acknowledged within 100 ms before a power loss, and every voter's copy was damaged beyond its parity. The company elected
a leader, and the record was `NOT_FOUND`. The warning vanished at the next restart. With zeroed blocks there was none.

**Cause.** Release 0.4.0 replied after [one sync](../one-sync.md), and wrote the end marker later. A torn frame and a damaged one can have the same
bytes, so no rule at the start of a node can tell them apart.

**Fix.** Every reply waits for the end marker again, as in 0.3.0. Unlike there, a log behind its marker is not retired. The marker now has the term,
index and digest of the log's end, and the last frame that changed the term, vote or membership. A node that has lost only later frames refuses
every candidate that lacks their entries, and [copies them](bug-intact-copy-on-read-replica-ignored.md). Otherwise it waits for `nerova node vouch`.

The marker also says whether replies waited for it. The frames after such a marker are torn for certain, so they no longer delay an election.
That ends the known issue in which four of five nodes waited after a torn entry.

**Rejected.** Waiting for an operator at each torn frame would stop every restart after a power loss. Only restoring the second sync would retire
both logs when two of three are damaged, although the third is intact, and 0.4.0 recovered from that unaided.
A first version let `Open` accept any described loss. It dropped the valid frames of a file whose first frame was damaged, which only `Salvage` finds.

**Cost.** A commit takes two syncs in sequence, and one marker is written at a time. At 44,000 writes a second with `--sync-delay 3ms`, the p99 of private
writes and handoffs went from 13-19 / 69-92 ms to 27-34 / 148-180 ms. Without the delay it went from 11-22 / 50-84 to 16-27 / 78-127. Those are four alternating
runs of 1d0c150f and 12a67995, so they include the other fixes up to there. The host stole 1 to 3 cores in the two slower runs of 1d0c150f, and under one in all others.
`storage.single_sync` keeps the behaviour of 0.4.0. The marker gains 57 bytes after its header, which 0.4.0 ignores. No message changes.

**A damaged marker.** If the marker's newest block is invalid too, that write had begun, so the next frame was durable. Its surviving header then names the lost
entries, without a digest, and only a voter's copy helps. Nothing is left to detect if the headers are destroyed as well, or the marker has kept its previous contents.

**Tests.** `companylog.TestWriteThatIsDamagedOnEveryNodeWaitsForAnOperator`, `TestRandomBlockDamageLosesNoWriteThatOneNodeHolds` and
`TestFourOfFiveNodesElectALeaderAfterATornEntry`.
