# The retry of a put from 0.1.0 was refused after the upgrade

**Found by:** an independent model that tested the operator's tools.

**Symptom:** An identical retry of a committed put with `value_encoding` failed with `ALREADY_EXISTS`, which tells a
client that nothing was written.

**Cause:** Release 0.1.0 did not store the encoding, so the same body now has another digest.

**Fix:** If the digests differ and the id's row is from 0.1.0, the node also compares the digest of the request without
its encodings. Other requests pay nothing.

**Test:** `TestRetryOfAnEncodedPutMatchesItsRequestOfRuleVersion1`.
