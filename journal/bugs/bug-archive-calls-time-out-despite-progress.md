# Calls to the archive timed out although they made progress

**Found by:** independent models that tested backups and libraries.

**Symptom:** A restore failed at 6 Mbit/s, or when one download was cut. A node that returned after a long absence never
finished its listing, and uploaded nothing as the leader.

**Cause:** Every timeout limited a whole call, and the library repeats a request only until it has the headers.

**Fix:** `archive.WithStallTimeout` restarts with each transferred byte, page or file. An interrupted or stalled read
resumes at its offset, and fails after three attempts in a row without a byte.

**Cost and limits:** A read from a hung S3 service without a deadline of its own fails after 90 s instead of 30 s.

**Test:** `TestS3ReadFailsOnlyWithoutProgress`, `TestS3ListingOfSlowPagesOutlastsEveryStallTimeout`.
