# After a restart, markers waited for a certificate that did not come

**Found by** an independent model that tested the fix of [the catch-up with a wrong build](bug-wrong-build-catch-up.md). No release had it.

**Symptom.** A node of the stock executable restarted under shared rule version 1, during a catch-up or an outage of other
companies. Holder conditions then stayed pending and reads of containers failed until the next certificate.

**Cause.** Slots that a flush holds without their markers count as unverified on a node with custom code. That fix extended
this to every node under rule version 1. It also ignored the roots of fetched slots unless a custom contract had run since
the start, so a catch-up could not verify those slots. The markers that had piled up then went into one record, which could
exceed the company log's limit.

**Fix.** Only a node with custom code doubts its flushed slots, as before, and now only up to the last one with a custom
call. It reads their entries at its start to find that slot. The first slot of each fetched chunk carries its
root, and a matching root always verifies. A marker record ends at 64 KiB. No format changes, and the cost is one root for each chunk.

**Tests.** In package `replica`: `TestRestartUnderRuleVersion1MarksWithoutACertificate`,
`TestRestartWithCustomCodeMarksOtherSlotsWithoutACertificate`, `TestFetchedSlotWithoutCustomCallsVerifiesTheFlushedSlots` and `TestMarkersOfManySlotsAreSplitIntoRecords`.
