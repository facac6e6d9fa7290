# A pending custody request became unknown

**Found by** the review of [deferred requests](bug-pending-custody-request-is-dropped.md). It was then listed as a known issue.

**Symptom.** A custody request was `PENDING` in an outage. Its id became unknown if the company then restored a backup that held it, or if
the request had a misspelled reader.

**Cause.** A restore dropped every deferred request, because the lost generation may have run it. The readers were checked only after the outage.

**Fix.** Under rule version 3 a restore keeps deferred requests. The request list of a lost batch removes those that have run, so an
id that expires later cannot let one run again. The others wait for a batch of the new generation, which follows all lost ones.
A request with a reader that the node does not know waits for a confirmation before it is admitted. In an outage it is refused as unavailable.

**Cost.** A request that names a company which has just been added, on a node that lags, can be overtaken by a later one. A deferred request that the lost
generation gave up, because its reads kept failing, is tried again after the restore.

**Still open.** A deferred request is dropped if it proves too large or its reader is removed meanwhile, or if its reads keep failing. Reporting
that on every node needs a new record in the company log, and so a new version of the rules of apply. Submitting a form that the contract rejects was
considered. It would turn a refusal, which writes nothing and frees the id, into a final outcome without the cause.

**Tests.** `TestRestoreKeepsADeferredRequest`, `TestDeferredRequestOfABackupCommitsOnce`, `TestRequestWithAnUnknownReaderIsNeverPending`.
