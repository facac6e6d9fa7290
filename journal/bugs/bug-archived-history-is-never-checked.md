# Nothing checked the archive's copy of the entries before a snapshot

**Found by:** an independent model that tested the fixes of backups.

**Symptom:** With its `.tail` object missing or corrupt, `verify --from-archive` succeeded, and a restore lost entries
that the running node had.

**Cause:** A process uploaded the object once, and `verify` and `restore` skipped the history for an archive.

**Fix:** Each node looks the object up every minute. Each hour, or if it is missing, the node reads it, replaces it if
necessary, and repairs missing segments of the history. `verify` and `restore` download it: a corrupt one fails
`verify`, and a missing one is reported as incomplete, because 0.4.0 stored none. The cost is that lookup and that read.
`nerova status` does not cover the object.

**Test:** `TestNodeReplacesAMissingOrCorruptTail`, `TestVerificationReadsTheArchivedEntriesBeforeTheCompanysSnapshot`.
