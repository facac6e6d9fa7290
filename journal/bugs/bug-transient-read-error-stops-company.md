# A passing read error stopped a company for good

**Found by.** An independent model that reviewed the code.

**Symptom.** After two seconds of EIO on all nodes, each had an intact ledger in `discarded-1` and waited for a snapshot from the
others.

**Cause.** A node took a discarded ledger back only if a state file in it was still damaged, only if it had peers, and it tried
only one such ledger.

**Fix.** When no node offers a snapshot, a node tries each discarded ledger that reaches its log. There are two exceptions. A
state that differs from the certified one is marked, and never comes back. After a contract has reported a corrupt row, only the
next process takes a ledger back, since the same code would fail again in a loop. A node that is not serving deletes no discarded
ledger, because an unreadable one looks empty. We rejected retrying EIO: no delay separates an outage from a bad sector.

**Test.** `TestIntactDiscardedStorageIsTakenBack`, `TestEachDiscardedStorageIsTried`,
`TestDiscardedStorageWithoutCatalogsIsTakenBack`.
