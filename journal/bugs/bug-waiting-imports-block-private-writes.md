# Waiting imports blocked private writes

**Found by** an independent model that tested the memory limits.

**Symptom.** While other companies were down, six imports of 1.3 MB delayed a request of 500 private puts by 20 s.

**Cause.** An import waited for the memory of imports while it held that for decoding, which all large requests need.

**Fix.** A waiting import is charged to a part of its own, of 24 MiB, which comes from that of arriving requests. If that is full too,
the import is refused as overloaded.

**Test.** `TestWaitingImportHoldsNoMemoryOfOtherRequests`.
