# A load waited for good after a misspelled receiver

Found by an independent model that tested the importer's fixes. The message did not join the corrected handoff row.

**Cause.** The rejected row counted as a second handoff of that instant.

**Fix.** A rejected row without an entry does not count.

**Tests.** `TestLoadIgnoresRejectedAndDiscardedReports`.
