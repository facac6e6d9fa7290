# A short write left half a line in the access log

Found by an independent model that tested the use of libraries. After a full disk, the next entry continued the fragment, and was no JSON.

**Cause.** The byte count of a failed write was ignored.

**Fix.** The rest of the interrupted line is written before any other. A fragment from before a restart is ended with a line feed. It is not cut off,
because the file may have contents that the node did not write.

**Tests.** `TestShortWriteLeavesOnlyWholeLines` and `TestFirstLineDoesNotContinueAFragment`.
