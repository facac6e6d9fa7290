# A malformed recovery plan exhausted a node

**Found by** an independent model that tested the memory limits.

**Symptom.** Two calls with a plan of 5.5 million empty members took a node past 4 GiB. They need an admin token.

**Cause.** The plan is JSON inside one field, so the limit on list elements did not apply. A governance change has the same form.

**Fix.** Such a document may have 50,000 values. The first fix counted only objects, and a second tester passed it with a list of numbers.

**Test.** `TestRequestDocumentHasALimitedValueCount`.
