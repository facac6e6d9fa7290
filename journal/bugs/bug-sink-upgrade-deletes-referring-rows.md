# Copying again deleted the rows that refer to the sink's tables

**Found by** an independent model that read the sink's upgrade.

**Symptom.** With a user's foreign key to `containers` or `records`, the upgrade or a lost position stopped the sink. With `ON DELETE CASCADE`, it deleted the user's rows.

**Cause.** A stream that copied again deleted all of its rows first.

**Fix.** If a foreign key refers to its tables, it fills staged tables, and merges those in one transaction at the end of the feed. Replaying in place would not do,
because the feed deletes a container that was annulled and registered again. Cost: meanwhile the tables keep their old rows, and take twice the space.

**Tests.** `TestCopyingAgainKeepsTheRowsThatReferToTheTables`.
