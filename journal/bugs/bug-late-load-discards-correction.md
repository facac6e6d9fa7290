# A late load discarded a correction

Found by an independent model that tested the import's fixes. A gate-in that had been corrected by hand had its first seal again
after a late load.

**Cause.** The import recorded it again from the stored report.

**Fix.** The load is rejected, and the gate-in stays as it is. See [the
disclosure](bug-late-load-discloses-restricted-details.md).

**Test.** `TestReportsInAnyOrder`.
