# An upgraded sink kept the summaries of 0.4.0

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** After the upgrade, a row of `containers` differed from the list until that container's next move.

**Cause.** Nodes now derive other summaries from corrected times, but the stored cursor stayed valid.

**Fix.** The schema has version 2. A sink that finds version 1 copies `containers`, `events` and `holds` again.
Cost: those tables are incomplete until it has caught up, and a sink of 0.4.0 refuses the schema.

When rule version 5 starts, no node runs 0.4.0 any more, and the view `events` repeats every summary. That repairs all other copies, at the cost of one upsert for each container.

**Still open before rule version 5.** Neither a page nor a cursor names its node's release, so a reader with a stored cursor keeps the old summaries, and so does a sink that is
upgraded before its nodes. Refusing old cursors would stop all of those readers, and no earlier entry marks the upgrade of the nodes.

**Tests.** `TestSinkCopiesTheCustodyRowsOfSchemaVersion1Again`; `TestFeedReplacesASummaryThatAnEarlierReleaseGave`, which is expected to fail until its consortium upgrades.
