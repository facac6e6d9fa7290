# An increment of an archived record failed its whole batch

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** A lead from reading the code: during an archive outage, the other transactions of an automatic batch fail with such
an increment.

**Cause:** The node refused the request as `UNAVAILABLE` without naming a transaction, so the clients repeated all of it until
their timeout.

**Fix:** The refusal lists the transactions that need the archive. The Go SDK retries them in a request of their own. Python keeps
its queue's order, so it retries until its timeout, fails them, and then sends the rest. Earlier clients retry as before. A batch
with an unanswered attempt cannot be divided.

**Test:** `TestUnavailableTransactionIsRetriedApartFromItsBatch`,
`test_transaction_that_needs_an_unreachable_archive_fails_alone`, `TestNodeIsReplacedAndBackedUpDuringAnArchiveOutage`.
