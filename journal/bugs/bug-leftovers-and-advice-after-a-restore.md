# A restore left a work directory for good, and a refusal advised the year 1970

**Found by** an independent model that tested backups.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a power loss, no later run deleted a `nerova-verify-*` directory. | Its marker was empty, and so did not name the directory. | An empty marker counts if no process holds the lock. | `TestVerificationDeletesACopyWhoseMarkerAPowerLossHasEmptied` |
| The refusal of a lost undated id said "date new ids 1970-01-01T12:00:00Z or later". | That date follows the last forgotten UUIDv7, and there was none. | It then advises ids of the present time. | `TestExpiredErrorNamesADateOnlyIfADatedIDIsForgotten` |
