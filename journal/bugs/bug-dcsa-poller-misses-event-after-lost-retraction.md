# A DCSA cursor outlived a lost retraction

**Found by** an independent model that followed up custody leads.

**Symptom.** An offline recovery lost a retraction. A poller whose cursor preceded it never got the event that stood again.

**Cause.** A page leaves out an event because of later entries, and the cursor did not name them.

**Fix.** The cursor names the last such entry until it has passed it, and that is the query's minimum position. Refusing every cursor after
a recovery was rejected, because most lose nothing. Cost: a node of 0.4.0 refuses such a cursor.

**Tests.** `TestCursorNamesTheRetractionThatHasMadeItsPageLeaveOutAnEvent`.
