# A timer kept answered requests in memory

**Found by** an independent model that tested the limits.

**Symptom.** Large custody requests with a timeout of 60 s took a node past 4 GiB, although each had been answered.

**Cause.** The timer that answers a slow preparation as pending was never stopped, and referred to the whole request.

**Fix.** That wait ends with the preparation. The callbacks that outlast it refer only to the client's answer.

**Tests.** `TestWaitForTheTimeoutEndsWithThePreparation`.
