# A node that needed a copy exited while a shared contract hung

**Found by** an independent model that read the core.

**Symptom.** A node was behind the trimmed log while a shared contract hung. It fetched a copy of the ledger, and then exited
with "the node must restart". A restart replayed the same call before it could install the copy.

**Cause.** The storage cannot be replaced under a running call, and the fetched copy was not committed before the exit.

**Fix.** The node commits the copy, abandons the hung call, and starts its parts again in the same process. Opening the
storage completes the installation.

**Cost.** The abandoned call keeps its goroutine, and a processor if it loops, until the process ends.

**Test.** `contracts.TestNodeInstallsACopyWhileASharedContractHangs`, on real processes.
