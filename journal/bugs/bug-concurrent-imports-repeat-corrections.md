# Concurrent imports repeated corrections and lost waiting reports

Found by a model that read how a client retries an import, and confirmed with three attempts at once. A correction was recorded or
proposed up to three times, and a cancellation was `not_correctable` although it had run. Of two concurrent changes that waited for their original, one was lost.

**Cause.** A move expects its container's version, but a correction cannot. Waiting records were written without an expected version. The
reads of a plan are no snapshot, so one could see half of another import's retraction.

**Fix.** A correction is a request of its own, whose id is a digest of its payload and of the company's last correction of that entry. After a rejection
it gets a new id. Waiting records expect their versions, and a conflict reads them again. A rejection is planned anew if the container or
the record has changed meanwhile. One id for the whole import was rejected, since two attempts divide their rows into different requests.

**Cost.** A correction takes one request and one stored id, and 256 are in flight at once. Two attempts can still both send it if a node
of an earlier release runs one. The digest first had the container's last entry, which a third party could change between two plans.

**Tests.** `TestConcurrentAttemptsSendEachTransactionOnce`, `TestConcurrentFilesKeepEachOthersWaitingChanges`.
