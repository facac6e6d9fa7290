# A reissue for a changed time recorded its move twice

Found by an independent model that tested the last fixes. A gate-out was cancelled and reissued while a change of its time was `PENDING`.
The new property test then showed it without an outage, with the change, the cancellation and the reissue in one file.

**Cause.** A record's key has the move's first time. An original with another time found the record only through the ledger's present time.

**Fix.** An original finds the record that has any report with its time, or for which such a report waits. The amendments before a reissue
no longer take the reissue for the report that they amend.

**Cost.** A new report reads its container's import records if the company has a move of the same type within 7 days of it.

**Tests.** `TestReissuesAndChangesBack`, `TestAmendedMovesEqualTheTruth`.
