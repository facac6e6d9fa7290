# Another load's cancellation stopped a change of operator

Found by an independent model that tested the importer's fixes. The handoff was reversed, and the new one held as `missing_original`.

**Cause.** Any held cancellation of the sender and the type counted as one that a changed identity had detached.

**Fix.** A cancellation that only lacks its original, with another number and time, does not hold a move that has amendments of its own.

**Tests.** `TestLoadIgnoresRejectedAndDiscardedReports`.
