# One corrupt object broke every base backup

**Found by:** an independent model that tested backups.

**Symptom:** One flipped bit made every restore from the archive fail.

**Cause:** All base backups shared the one copy of a state file.

**Fix:** A base backup that reuses a file stores a duplicate, which a restore reads if the first copy is corrupt.
Alternating between two names was rejected, because 0.4.0 would prune files that it cannot attribute, and then lose data
in a rolling upgrade.

**Cost and limits:** Long-lived state files are uploaded and stored twice. An archive of 0.4.0 gets duplicates with its
next base backup.

**Test:** `TestLossOfAnyObjectShortensNoRestoreSilently`, which no longer excepts state files.
