# Another company's request crashed a node during its catch-up

**Found by.** An independent model that reviewed the code.

**Symptom.** A request for a snapshot chunk arrived while the node installed a copy of its ledger, and the process ended with a
nil pointer.

**Cause.** The server ignored the error of `GetProgress`, whose result is empty while the replica is closed.

**Fix.** The request is refused. The only other caller that ignores this error reads just a slice.

**Test.** `TestReplicaThatIsBeingReloadedRefusesEachRequest`.
