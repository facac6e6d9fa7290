# An archive outage was an internal error

**Found by:** an independent model that tested the storage.

**Symptom:** A read of an archived entry, or a shared write that needed one, got HTTP 500. Clients did not retry it.

**Cause:** The store's errors reached the API without a class.

**Fix:** A failed request to the store wraps `chain.ErrArchiveUnavailable`, which the API reports as `UNAVAILABLE`.

**Test:** `TestNodeIsReplacedAndBackedUpDuringAnArchiveOutage`.
