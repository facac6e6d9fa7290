# The proofs of corrections exhausted a node's memory

**Found by** an independent model that tested the limits.

**Symptom.** Four requests with 10,000 retractions of a 60 KB entry took a node past 4 GiB.

**Cause.** The node attached the entry to each retraction, and checked the request's size only afterwards.

**Fix.** It refuses the request as soon as the proofs alone exceed the limit of a shared request.

**Tests.** `TestPreparationEndsOnceTheProofsExceedTheRequestLimit`.
