# Concurrent receipts deadlocked a node's page reads for 20 s

**Found by** an independent model that tested custody. No release has the deadlock.

**How it showed.** In a healthy consortium, 24 REST clients each requested a private receipt. All page reads waited 20 s, and some were refused. So did
concurrent histories of a container whose offer had just expired. In an outage, 14 waiting receipts delayed private pages by 4 s, which is older.

**Cause.** [The quota for shared pages](bug-shared-reads-take-all-read-slots.md) is taken before the page's memory. A call's second scan waited for the quota while it
still held the memory of its first, for which the holders of the quota waited. A receipt also held that memory while it waited for its anchor.

**Fix.** A scan releases its call's earlier page before it waits, and its own if it fails. That has no cost. A page with an overdue offer keeps its memory
for the 3 s in which it waits for the shared time, because it may be the answer. In an outage, only the first readers wait so.

**Tests.** `TestSecondScansOfCallsDoNotDeadlockWithNewScans`, `TestFailedScanKeepsNoPageMemory`.
