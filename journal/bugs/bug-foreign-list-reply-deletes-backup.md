# A proxy's page counted as an empty listing

**Found by:** an independent model that tested libraries.

**Symptom:** After one HTML reply with status 200, pruning deleted files of retained base backups. The same reply
shortened a restore, and passed as a stored upload.

**Cause:** minio-go decodes any XML as a listing, and takes any 404 for a missing object. Pruning deleted files although
it knew no base backup.

**Fix:** The transport fails a listing that is no complete `ListBucketResult`, a 404 without an S3 error, and a
successful HTML reply. Pruning does nothing without a base backup of its own timeline, and lists the base backups again
before it deletes a file. A directory is checked for its marker after a listing too.

**Cost and limits:** Each page of a listing is parsed twice.

**Test:** `TestS3ForeignResponseIsAnOutage`, `TestS3IncompleteListingIsAnError`,
`TestListingWithoutTheBaseBackupsDeletesNoFile`.
