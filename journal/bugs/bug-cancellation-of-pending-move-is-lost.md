# A row was planned as if an earlier, pending step did not exist

Found by an independent model that tested imports during an outage. A cancellation was `SKIPPED` while its original was in flight, and the
cancelled load then committed. A change back to the first value, and an original after its cancellation, were lost in the same way.

**Cause.** A plan compared the row with the ledger alone, although the transaction of a `PENDING` record can still commit.

**Fix.** The cancellation of a pending move waits until the move has an entry, or the container has another version. Other rows wait for a pending
correction or withdrawal. Its record holds the container's last index, which shows whether it has committed. A change that loses against its
original now finds that entry under the original's time. We rejected sending a pending move again, which could hand over a container whose load is
known to be cancelled. Sending a pending correction again [failed](bug-failed-correction-is-sent-by-later-import.md).

**Cost.** One optional field in a `PENDING` record, which earlier releases ignore. After a crash before the original was sent, its cancellation
stays listed until the container moves.

**Test.** `TestRowFollowsAPendingStep`.
