# A malformed recovery plan exhausted a node

**Found by** an independent model that tested the memory limits.

**Symptom.** Two calls with a plan of 5.5 million empty members took a node past 4 GiB. They need an admin token.

**Cause.** The plan is JSON inside one field, so the limit on list elements did not apply. A governance change has the same form.

**Fix.** Such a document may have 10,000 objects.

**Test.** `TestRequestDocumentHasALimitedObjectCount`.
