# An upgraded sink kept the summaries of 0.4.0

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** After the upgrade, a row of `containers` differed from the list until that container's next move.

**Cause.** Nodes now derive other summaries from corrected times, but the stored cursor stayed valid.

**Fix.** The schema has version 2. A sink that finds version 1 copies `containers`, `events` and `holds` again.
Cost: those tables are incomplete until it has caught up, and a sink of 0.4.0 refuses the schema.

**Still open.** A page does not name its node's release, so a sink that is upgraded before its nodes copies the old summaries again. The receiver of a webhook,
and any other reader with a stored cursor, keeps them too. Refusing old cursors would stop all of those readers.

**Tests.** `TestSinkCopiesTheCustodyRowsOfSchemaVersion1Again`.
