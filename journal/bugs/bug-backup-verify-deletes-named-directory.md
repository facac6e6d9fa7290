# backup verify deleted directories by their name

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** A backup called `nerova-verify-weekly` was deleted by its own verification, or by that of a backup beside
it. No release had this bug.

**Cause:** The cleanup after a killed run took every unlocked directory with that prefix for a temporary copy.

**Fix:** A run writes a marker file that holds its directory's name, and keeps its data in one subdirectory. The cleanup
needs a matching marker, deletes only that subdirectory and the marker, and skips a directory that contains the ledger
being verified. A stricter name pattern was rejected, because a name proves nothing.

**Test:** `TestVerificationDeletesNoFileOfTheUser`.
