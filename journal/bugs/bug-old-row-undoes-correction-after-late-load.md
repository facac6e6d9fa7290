# An old row undid a correction after a late load

Found by an independent model that tested the import's fixes. An old CSV row proposed its outdated seal instead of being
`superseded`.

**Cause.** The entry that the import had sent again lacked the corrections of the retracted one.

**Fix.** The load is rejected, so the entry keeps its history. See [the
disclosure](bug-late-load-discloses-restricted-details.md).

**Test.** `TestReportsInAnyOrder`.
