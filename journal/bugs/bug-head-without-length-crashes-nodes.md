# A reply to HEAD without a length crashed each leader

**Found by:** an independent model that tested libraries.

**Symptom:** Each new leader panicked in `ReadObject`, until no majority was left.

**Cause:** minio-go returns the size -1, which reached `make`.

**Fix:** `S3Store.GetSize` returns an error, which counts as an outage.

**Test:** `TestS3HeadWithoutALengthIsAnOutage`.
