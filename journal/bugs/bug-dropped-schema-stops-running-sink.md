# Dropping the schema stopped a running sink

**Found by** an independent model that followed up custody leads.

**Symptom.** The sink exited with 42P01 after the step that the manual gives for a new key.

**Cause.** Every error of class 42 was permanent.

**Fix.** An SQL error is permanent only if a new session repeats it without a commit.

**Tests.** `TestIdleSinkCopiesAgainAfterARestoreOrADroppedSchema`.
