# An overwritten row came back into the state cache

**Found by** an independent model that tested the core.

**How it showed.** Two writes that were conditional on one version were both acknowledged. The node was then rebuilt as diverged, and the second
write was gone. On a majority of nodes, or in a company of one, both commits would have stayed in the ledger.

**Cause.** A log entry's rows are read before the previous entry is applied. `InstallRows` skips a key that is cached, and must give up once a
newer row can have been flushed and evicted. It checked that once, but its own fills evict rows.

**Fix.** The check precedes each fill. Rows that are left out are read again when the contract needs them. The other two callers of `fill` have
no write between the read and the fill.

**Tests.** `state.TestInstallRowsNeverRestoresARowThatItEvicted`, and `replica.TestOutcomesDependOnNeitherCacheSizeNorFlushPoints`, which applies one
log under six cache sizes with random flushes.
