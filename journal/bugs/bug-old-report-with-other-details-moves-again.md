# An old report with other details moved a container again

**Found by** an independent model that tested custody.

**Symptom.** A copy with one more detail committed if the transfer was over 10 minutes old.

**Cause.** The node's search still compared details, which the contract of rule version 4 ignores.

**Fix.** Both use `identifiesOneTransfer`. The seeded test also covers rounds whose clocks lag by over 20 minutes in all, which ended
the search too early. It now covers 3 hours, the span of the contract's 16 reports, and has no limit on the number of transfers.

**Cost.** A past transfer within 3 hours of the container's latest move reads at least one entry. Without that bound every past handoff
would read one, and fail while the archive is down. A [later fix](bug-copy-passes-if-later-moves-are-dated-hours-earlier.md) removed that bound.

**Tests.** `TestHistoryShiftedInTimeHasEqualOutcomes`.
