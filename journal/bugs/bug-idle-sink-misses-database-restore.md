# An idle sink missed a restore of its database

**Found by** an independent model that checked the use of libraries.

**Symptom.** The tables stayed incomplete until each stream's next change.

**Cause.** A stream used its connection only for a page that moved the cursor.

**Fix.** An idle stream compares the stored cursor once a second.

**Tests.** `TestIdleSinkCopiesAgainAfterARestoreOrADroppedSchema`.
