# A late change back to an earlier seal was rejected

Found by an independent model that tested the last fixes. The change was `superseded` if a later change of another field had arrived first.

**Cause.** Only a move's latest report could restore a former value.

**Fix.** Each field is decided by the last report that states it. If no import has run that report, it may restore a former value.
Records of earlier releases, which lack some reports, stay as strict as before.

**Tests.** `TestReissuesAndChangesBack`, `TestAmendedMovesEqualTheTruth`.
