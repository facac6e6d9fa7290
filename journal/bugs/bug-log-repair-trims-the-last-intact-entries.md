# A log repair trimmed the last intact copy of acknowledged writes

**Found by** an independent model that tested the core. It flipped one bit on each of three nodes: in two logs, and in the segment of the
only node that had flushed. If one node started 3 s late, 112 of 200 acknowledged records were unreadable for good.

**Cause.** A node that had not received its damaged entry within an election timeout trimmed its log to another node's trim point, and
only then tried to copy that node's ledger. The copy failed at the damaged block, whose entries had just been trimmed.

**Fix.** The node copies first and trims afterwards. Meanwhile it requests the entry, serves its other entries, and applies those before
the damage. It accepts no copy that lacks a private block which its own log may hold. The tester's leads showed two more faults:

- A lagging follower reset its log before it had applied its committed entries. It now applies them first, and flushes before a copy.
- A node withheld an entry whose commit it had missed, so two nodes of three could wait for each other. It now sends such entries, and
  the repairing node takes them if they match a digest in its own committed log. Release 0.2.0 ignores that reply.

**Cost.** The node does not vote during the copy. If the quorum needs it, there is no leader to compare the ledgers, so the company
[waits](bug-log-repair-spreads-a-diverged-ledger.md). Under load the node can need a second,
incremental copy. We rejected an engine that runs over a log with damaged entries, since every use of the first index would have two meanings.

**Tests.** `TestRepairKeepsIntactEntriesUntilTheStateIsCopied`, `TestLaggingFollowerAppliesItsEntriesBeforeItResetsItsLog`,
`TestDamagedEntryIsTakenFromANodeThatMissedItsCommit`.
