# A row was planned as if an earlier, pending step did not exist

Found by an independent model that tested imports during an outage. A cancellation was `SKIPPED` while its original was in flight, and the
cancelled load then committed. A change back to the first value, and an original after its cancellation, were lost in the same way.

**Cause.** A plan compared the row with the ledger alone, although the transaction of a `PENDING` record can still commit.

**Fix.** The cancellation of a pending move waits until the move has an entry, or the container has another version. A pending correction or
withdrawal is sent again before the next row is planned; it commits at most once. Its record holds the container's last index, which shows
whether it has committed, and its sender's scope. A change that loses against its original now finds that entry under the original's time.
We rejected sending a pending move again, which could hand over a container whose load is known to be cancelled. We also rejected waiting for
a correction, since nothing shows that one was never sent.

**Cost.** Two optional fields in a `PENDING` record, which earlier releases ignore. After a crash before the original was sent, its cancellation
stays listed until the container moves. An interrupted correction is completed even if the next row replaces it.

**Tests.** `TestRowFollowsAPendingStep`, `TestPendingRecordStaysWithinItsScope`.
