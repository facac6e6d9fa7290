# A restored company's feed ended at a node of 0.2.0

**Found by** an independent model that tested restores. It was a regression of [the cursors](bug-ledger-view-skips-writes-after-a-restore.md).

**How it showed.** In a rolling upgrade, 3 of 12 Python feeds got the cursor `shared:130@3` from an upgraded node, failed over to a node of 0.2.0,
and ended. The Go SDK had the same bug. Also, the text output of `nerova watch` had no cursor to resume from.

**Cause.** 0.2.0 refuses a cursor as a malformed position, with `INVALID_ARGUMENT`, which clients do not retry.

**Fix.** Both clients recognize that message, which no upgraded node returns, treat it as `UNAVAILABLE`, and keep the cursor. The command line prints
the cursor at the end of the line, so the first field is still a position.

**Options not taken.** The old node would accept the bare position, but could then skip private writes. Fewer cursors would only make the failure rarer.

**Cost.** A feed at a cursor waits while no upgraded node is reachable. A bare position between the backup and the approval of the new key, from
a node or a Python client of 0.2.0, is still refused, because a follower of the lost generation sends the same request. The changelog has the upgrade step.

**Tests.** `TestWatchLeavesANodeThatCannotParseCursors`, `test_feed_leaves_a_node_that_cannot_parse_cursors`, `TestEntryLineEndsWithItsCursor`.
