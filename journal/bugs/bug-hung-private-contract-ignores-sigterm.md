# A node with a hung private contract ignored SIGTERM

**Found by** an independent model that tested the core.

**Cause.** The stop waited without a limit for the goroutine that applies the log.

**Fix.** If the call still hangs 10 s after the drain, the node exits with an error that names the contract. It neither flushes nor closes its storage, which is safe as a kill is.

**Test.** `TestNodeWithAHungPrivateContractStopsOnSIGTERM`.
