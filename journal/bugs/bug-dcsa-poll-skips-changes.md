# A DCSA poller could skip events and retractions

**Found by** reading the code.

**Symptom.** A poller that started at the time of its last poll missed events that had a commit time but had not reached its node.
A node that could not decrypt an event also moved the cursor past its retraction without naming it.

**Cause.** The feed answered from the node's own prefix, and named a retraction only for an event that it could read at that
moment.

**Fix.** A query with a start time waits until the shared time has reached its end, and fails with 503 during an outage. A
retraction is named unless the company is no reader of the event.

**Tests.** `TestFeedQueryByTimeSkipsNoEvent`, `TestRetractionIsReportedByANodeThatCannotDecryptTheEvent`.
