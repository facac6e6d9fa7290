# A restarted sink waited for its dead session

**Found by** an independent model that tested the connectors.

**Symptom.** After a connection was lost in a transaction, the next sink waited silently for the row lock.

**Cause.** Neither side had a timeout.

**Fix.** Each transaction sets the server's idle and TCP timeouts to 30 s, and a lock timeout of 10 s, after which the sink logs and
retries. The sink leaves a connection that gives no result for 30 s.

**Tests.** `TestSinkLimitsItsTransactionsAndReportsTheWaitForALock`.
