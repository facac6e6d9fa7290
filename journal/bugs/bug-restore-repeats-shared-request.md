# After a restore, a retried shared request ran again

**Found by:** the project's own fault tests. It was then documented as a limit.

**Symptom:** A shared request that was first sent after a backup committed. The company restored that backup, the client repeated
the request under its id, and it committed a second time.

**Cause:** Only the company's own state held request ids. The restore lost them, while the shared chain kept the entries.

**Fix:** Under rule version 3, a batch carries a *request list*: the id, content digest and transaction counts of each
request, encrypted and authenticated with the company secret. When a restored company meets a batch of its own that is not in its
outbox, the marker brings that list into the company log. Apply stores the ids, and removes their retries from the outbox. Those
retries are unsigned, because the company has no approved key until it has caught up.

The linked private writes of such a request run if the backup had them in the outbox. Otherwise they are lost like any
private write, and a retry reports `lost_in_restore` for them.

Keyed hashes were rejected. They are no smaller, a hashed UUIDv7 has no date by which to expire, and every lookup would need a second key.
The list is fixed when the batch is created, or [at the upgrade](bug-batches-without-request-lists.md), since a signature holds in every epoch of its key.

**Cost:** The list is in the shared chain of every company for good, and does not compress. It takes 36 bytes for each request with a
UUID, or 20 plus the length of another id, 17 to 34 more for each batch, and 3 for each part of 192 bytes. At 4,000 requests a second that is at least 4.5 TB a year. The
SDK's automatic batches share one id among many transactions. Other companies see the list's length in steps of 16 bytes.
Batches that commit before rule version 3 have no list, so their ids stay lost.

**Tests:** `TestRestoreRecognizesTheSharedRequestsThatFollowedTheBackup`, and `internal/company/replica/request_list_test.go`.

**Duplicate registrations after an offline recovery** were seen in one run of 0.2.0, whose client had retried its ids after a restore. We repeated
those steps on real processes. Under rule version 2, each retry made a second entry, which was rejected as `already_registered`. Under version 3,
each returned its first position, whether it was sent before or after the recovery (`TestRegistrationThatIsRetriedAcrossARecoveryRunsOnce`).
So this bug explains the symptom. The records of the first run were not available for a comparison.
