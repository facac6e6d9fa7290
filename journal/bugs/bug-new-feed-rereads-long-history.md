# A new feed reread a long history

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** A new reader needed a second for each early retraction of a container with 270,000 entries, if another reader was at its end.

**Cause.** Each query read 262,144 entries back from the cached outline, and discarded them.

**Fix.** The outline keeps those rows, and a query before a full outline reads the history directly.

**Tests.** `TestQueriesFarBeforeTheOutlineReadTheGapOnce`.
