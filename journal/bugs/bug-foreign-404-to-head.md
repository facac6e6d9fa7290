# A proxy's 404 to HEAD made an object count as missing

**Found by:** an independent model that read the fixes of backups.

**Symptom:** A stored object was reported as missing, although the confirming GET had found it.

**Cause:** Only a failure of that GET replaced the result of HEAD.

**Fix:** Only GET shows that an object is missing. If it succeeds, HEAD is repeated, and its failure is an outage.

**Test:** `TestS3ObjectThatOnlyHeadDoesNotFindIsNotMissing`.
