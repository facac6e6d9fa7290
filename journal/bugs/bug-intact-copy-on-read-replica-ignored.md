# A read replica's intact copy of a damaged write was ignored

**Found by** an independent model that tested the company log.

**Symptom and cause.** After a power loss, the last write was damaged on every voter and intact on a running read replica. The election counted only
voters, so the new leader lacked the write, and the replica overwrote its copy.

**Fix.** A node with a [lost tail](bug-damaged-last-write-discarded.md) and no leader asks every member for the entries after its commit index.
It stores a member's copy only if that ends with the term and the digest in its end marker. The request is that of a log repair, so a node of
0.4.0 answers it. A replica that is down delays nothing unless it has the only copy.

**Test.** `companylog.TestDamagedLastWriteIsCopiedFromAReadReplicaThatStartsLater`.
